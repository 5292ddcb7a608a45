# Bug 3981: one route group's full link did not make a shard ration

**Found by** reading [the fix of bug 3801](../../decisions/stalls-are-not-load.md), which caused it. It was not staged on daemons or in the simulator.

**How it showed.** A shard serves several route groups, and one of them has a full tap, or a full backplane link that ignores priority. That group's flows stayed plain, and no seat shrank.

**Cause.** Lost races counted only if they met a standing queue, and any prompt watch ended one. The other groups' watches are prompt.

**Fix.** Each tap has its own `StandingQueue`s, which its pings and tags feed. A race has met a queue if one stood at one of its own taps.

**Cost.** Seats belong to the shard. So once that group loses a tenth of all its races, the other groups' users take turns too.

**Test.** `LostRacesTest.AQueueOfOneRouteGroupCounts`.
