# Bug 1507: Chromium's timer frames come at wrong times (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K9.

**How it shows.** They alone scored 70%, and a relay answers in a fixed order ([personas-and-successors](personas-and-successors.md)).

**No fix has been tried since.** The lead is to send them by Chromium's own timers, not where the recording had them.

**Test.** None of its own. It adds to [bug 1's](classifier.md) expected failure.
