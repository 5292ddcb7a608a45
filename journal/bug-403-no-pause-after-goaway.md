# Bug 403: a relay leaves out Caddy's pause between GOAWAY and the close (open)

**Found** by an independent tester (a model), on the running programs.

**Showed** with no fault, in 6 of 6 runs. At its idle timeout Caddy sends a `GOAWAY` of 39 bytes, and 1.0 s later an alert of 24 bytes and its FIN. Refracted flows sent all three at once.
A censor sees it only if the client stays silent until that timeout.

**Cause.** `cover::Parting` holds one pause, `linger_ms`, after its last record. `parting_of` drops the gaps between records, and `Voice::hang_up` writes them 40 µs apart.

**Open.** No fix was tried. It would take a pause for each record, and so a new version of the profile's format, or else a new meaning for `linger_ms`: before a final alert that follows other records.
Either way the probe must measure it, and each such decoy must be probed again.

**Test.** `IdleFlow.PausesBetweenGoawayAndTheClose` is expected to fail. It covers the relay and not the probe. It gives the pause as `linger_ms`, so a fix with a new field must set that field there.
