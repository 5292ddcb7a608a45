# Bug 19: streams starved where only download decoys work, and the client said `connected`

**Found** by the project's own promise check.

**Showed** as streams that wait for up to 45 s and new ones that are refused.

**Cause.** Such visits have room upward only in their requests. Fair turns and the refusals are in [tunnel.md](../../decisions/tunnel.md); neither makes room, and nothing can.

**Fix.** The state of [bug 7](0007-connected-with-no-page.md). It says `little room` once a stream has waited 10 s for its turn, which is before the first is refused.
Such a user is not given up: with `files` alone a page takes 13 s in the model. What its programs write beyond a few hundred bytes a second is still refused.

**Test.** `ScarceRoom.AClientThatCannotSendWhatItsProgramsWriteSaysSoAndServesWhatItCan`.
