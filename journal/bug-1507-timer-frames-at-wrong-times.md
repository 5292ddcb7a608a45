# Bug 1507: Chromium's timer frames come at wrong times (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K9.

**How it shows.** They alone scored 70%, and a relay answers in a fixed order ([personas-and-successors](personas-and-successors.md)).

**No fix has been tried since.** The lead is to send them by Chromium's own timers, not where the recording had them. Client, relay and successor must draw the same visit, so that needs a new version of the profile, which clients of 0.5.0 would refuse.

**Test.** `Draw.SendsATimersFrameNoSoonerThanTheRecordedClient` is expected to fail.
