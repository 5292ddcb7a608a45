# Bug 3981: one route group's full link does not make a shard ration (open)

**Found by** reading [the fix of bug 3801](../../decisions/stalls-are-not-load.md), which causes it. It was not staged on daemons or in the simulator.

**How it shows.** A shard serves several route groups, and one of them has a full tap, or a full backplane link that ignores priority. That group's flows stay plain, and no seat shrinks. 5b999a08 did the same.
Between 5081ec3b and that fix the shard rationed all its users, once the group lost a tenth of all the shard's races. A link that honours priority has a meter of its own, and is not affected.

**Cause.** Lost races count only if they met a standing queue, and any prompt watch ends one. The other groups' watches are prompt.

**A way out, not built.** Follow the queue for each group. Each then has fewer races, so stalls pass for a queue more often, and that needs measuring.

**Test.** `LostRacesTest.AQueueOfOneRouteGroupCounts`, expected to fail.
