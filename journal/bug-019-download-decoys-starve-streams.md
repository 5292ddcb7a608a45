# Bug 19: streams starve where only download decoys work

**Open.** Found by the project's own promise check.

**Shows** as streams that wait for up to 45 s and new ones that are refused, while the client says `connected`.

**Cause.** Such visits have room upward only in their requests. Fair turns and the refusals are in [tunnel.md](tunnel.md); neither makes room.

**To do.** The state of bug 7. Not tried yet.

**Test.** `ScarceRoom.AClientThatCannotSendWhatItsProgramsWriteDoesNotSayConnected`, expected to fail.
