# Bug 403: a relay leaves out Caddy's pause between GOAWAY and the close

**Found** by an independent tester (a model), on the running programs.

**Showed** with no fault, in 6 of 6 runs. At its idle timeout Caddy sends a `GOAWAY` of 39 bytes, and 1.0 s later an alert of 24 bytes and its FIN. Refracted flows sent all three at once.
A censor sees it only if the client stays silent until that timeout.

**Cause.** `cover::Parting` holds one pause, `linger_ms`, after its last record. `parting_of` drops the gaps between records, and `Voice::hang_up` writes them 40 µs apart.

**Fix.** The probe keeps each gap of 50 ms or more between a server's last records, and the voice plays them. They are a new note of the profile, which programs of 0.5.0 pass over. A profile without such gaps keeps its bytes and its id.
To give `linger_ms` another meaning would have changed how stored profiles play.

**Cost.** Such a decoy must be probed again.

**Test.** `IdleFlow.PausesBetweenGoawayAndTheClose`, and `Profile.OfVersion4TakesLimitsAsVersion5AndDrawsAsBefore` for the note.
