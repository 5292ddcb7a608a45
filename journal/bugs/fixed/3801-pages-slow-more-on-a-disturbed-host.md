# Bug 3801: pages slowed down more than they had when a relay's host was disturbed

**Found by** timing the relay in turn with 5b999a08's, under one crowd ([the runs](../../decisions/shard-floor.md)). In two pairs that the host disturbed, the median page took 2.6 and 2.8 times the direct time, against 1.96 and 1.97, with 12 to 14% less cover.

**Cause.** Since 5081ec3b a shard rations when a tenth of its handoffs come late. A host that stalls loses that many at any load, and so does a tap that waits for its core. Rationing won none of them back, and only slowed the pages.

**Fix.** Lost races count only as far as they are lost in a standing queue ([the trace and the figures](../../decisions/stalls-are-not-load.md)).

**Tests.** `LostRacesTest.NorIfStallsLostThem` and `NorIfEveryWatchIsALittleLate`. Each read the highest pressure without the fix.

**Not shown.** The two pairs were not run again at their size. In the second only 0.8% of flows stayed plain over the counted time, so this cause fits it only if a burst of losses came earlier.
[The slow cells](../../runs/cells-again.md#a-slowdown-that-was-not-traced) were not traced either. One had no relay that rationed, but the gauge does not show the first stage, in which every user has a turn.
