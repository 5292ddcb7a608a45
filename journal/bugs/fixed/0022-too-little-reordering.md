# Bug 22: refracted flows show too little reordering

**Found** by the project's probe benchmark.

**Showed** on a rough path to the decoy: 40% of refracted flows showed reordering, against 51% of ordinary ones. Three other seeds differed by 5 points at most.

**Cause.** Two were found by reading, and each is shown by a test. Nobody has measured how much of the gap either explains.

1. After 2 s of quiet a relay plays no loss, since the packet may be a last try. The same rule also played no reordering, so the answer to a request after a pause was always in order.
2. The gate told only the mean of the holds, and the relay drew from half to one and a half times that. The lab's path always holds for 1 ms. Segments that are 0.8 ms apart were swapped 70% as often. Beyond 1 ms the error had the other sign.

An earlier guess, that a late shard sent held packets in their old order, was a real fault but left the gap as it was ([rough paths](../../decisions/limits-and-rough-paths.md)).

**Fix.**

1. Only the loss is spared. It costs a hold of about a millisecond on as many of those packets as the path would hold.
2. The gate tells the last hold that it saw, in place of the mean, and a shard draws from the last 16 that it was told. So the holds vary as the path's do, with no new field. A tap of 0.3.0 still tells the mean, which is then played as it is.

The benchmark was not run again: it needs thousands of flows on a quiet machine.

**Test.** `tests/relay/roughness_test.cpp`, and `Holes.TellTheLastHoldAndNoMean`.
