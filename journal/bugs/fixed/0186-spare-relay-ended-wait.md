# Bug 186: with a spare relay, `relay remove` ended a wiped tap's wait

**Found by** an independent tester (a model) that tested the core under faults.

**How it showed.** A lone tap rebooted while the only running relay was cut off. The operator started a spare and removed the first. The tap was ready at once, and the decoy was heard on 18 of 113 flows.

**Cause.** An unlisted relay counted as restarted, and a restart counted only if some listed relay said that the station had served. The spare was new, and did not.

**Fix.** The tap's own record says that it has run (bug 175). And an unlisted relay counts as having served, since nobody can ask it.

**Cost.** To remove a relay during a station's first start, before a tap is ready, makes that tap wait 270 s.

**Test.** `LoneTap.ThatHoldsThoughTheTapHasNoRecordAndTheOtherRelaysAreNew`.
