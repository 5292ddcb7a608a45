# Bug 3105: wrong advice after `stop`

**Found by** a tester (a model) of 5b999a08.

**Showed** as an alert that advised more checkers, after `refractctl stop`.

**Cause.** The alert summed every reason for shedding, and a stopped tap counts each tag as `withheld`.

**Fix.** It sums only the reasons that more checkers cure. A stop and a full table have alerts of their own.

**Test.** `test_each_trouble_fires_its_own_alerts_and_no_other`.
