# Bug 1507: Chromium's timer frames come at wrong times (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K9.

**How it shows.** They alone scored 70%, and a relay answers in a fixed order ([personas-and-successors](../../decisions/personas-and-successors.md)).

**The lead** is to send them by Chromium's own timers, not where the recording had them. Client, relay and successor must draw the same visit, so that needs a new version of the profile, which clients of 0.5.0 would refuse.

**Test.** `Draw.SendsATimersFrameNoSoonerThanTheRecordedClient` is expected to fail.

## An attempt

In the commit "Try leads for bugs 540, 710, 1383 and 1507", a call with such a frame is drawn again if it would come earlier in the visit than in its recording. The test then passes, and so do the other 121 of `cover_test`.
It was undone, since a seed then gives another visit than at a client of 0.5.0. It also only keeps frames from coming early: they can still come twice in 5 s, or not at all. The classifier was not run.
