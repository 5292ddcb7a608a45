# Bug 3491: a queue on a rare longer path can drain into a shorter one

**Found by** a second reader (a model), as what the fix of [bug 3490](3490-a-queued-flow-is-answered-too-soon.md) leaves.

**How it shows.** A route has paths of 10 and 30 ms, and under an eighth of its samples lie near 30: that path is new or rare, or queues have scattered its samples. A flow on it meets a moving queue in its handshake.
It is taken for a queued flow of the shorter path, and follows that path's flows down, to below 30 ms. Its decoy could never answer so soon. Before [queued paths](../../decisions/queued-paths.md), such a flow stayed plain.

**Cause.** Trips of 38 and 34 ms are just what a long queue on the shorter path gives too. To see the difference, a censor must know that flow's path, or how long the route's queues can be.

**Narrowed.** A flow now falls by no more than its own two trips differ. With 38 and 34 ms it stops at 30, where it went to 10. So the error is at most a movement of the queue that the censor has seen on that very flow. With 58 and 34 ms it still falls to 10.

**Fix.** No flow is played nearer than its own quicker trip, and a queue's spread is no longer taken for jitter, which had hidden longer paths too. That [costs the classifier's score](../../decisions/playing-queues.md) about six points on queued paths.

**Tests.** `DistancesTest.NorDoesOneOnALongerPathThatFewFlowsHaveTaken`, `QueuesTest.NoFlowOnARareLongerPath*` and `.NorIsOneWhosePathHasAQueueOfItsOwn`.
