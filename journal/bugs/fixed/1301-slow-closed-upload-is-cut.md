# Bug 1301: an uplink's outage still cut slow uploads whose programs had closed

**Found by** a tester (a model), on the running programs.

**How it showed.** With only a download site as decoy, eight uploads of 100 KB lost over half in an outage of 55 s. No program saw an error.

**Cause.** The fix of [bug 1222](1222-uplink-outage-cuts-a-closed-upload.md) spared an upload only once it had filled the relay's socket.

**Fix.** That of [bug 1108](1108-blocked-upload-hears-late.md): the relay ends no stream of which the client may hold more.

**Left.** A client of 0.5.0 cannot decide, so for it the relay guesses as before.

**Tests.** `UplinkTest.ASlowUploadIsLeftToAClientThatCanDecide` and `Stranded.OneThatHasClosedLosesNothing`.
