# Bug 1507: Chromium's timer frames came at wrong times (fixed)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K9.

**How it showed.** Chromium gives HTTP/2 window back with the first bytes after 5 s. A draw put those frames wherever their scenes fell, and a plain visit sent them
without regard to the real decoy's bytes. They alone scored 70% on `feed`.

**The fix.** The learner takes the frames out, and the client sends them by Chromium's rule as records arrive ([chromium-tells](../../decisions/chromium-tells.md)).
It needs a profile of version 7, so older ones must be recorded again.

**Test.** `WindowUpdates.*` in `tests/cover/window_updates_test.cpp`. They replace `Draw.SendsATimersFrameNoSoonerThanTheRecordedClient`, since a draw now has no such frame.

## An earlier attempt

In the commit "Try leads for bugs 540, 710, 1383 and 1507", a call with such a frame was drawn again if it would come earlier in the visit than in its recording.
It was undone, since a seed then gave another visit than at a client of 0.5.0. It also only kept frames from coming early: they could still come twice in 5 s, or not at all.
