# Bug 22: refracted flows show too little reordering (partly fixed)

**Found** by the project's probe benchmark.

**Showed** on a rough path to the decoy: 40% of refracted flows showed reordering, against 51% of ordinary ones. Three other seeds differed by 5 points at most.

**Cause.** Two were found by reading, and each is shown by a test. Nobody has measured how much of the gap either explains.

1. After 2 s of quiet a relay plays no loss, since the packet may be a last try. The same rule also played no reordering, so the answer to a request after a pause was always in order.
2. The gate tells only the mean of the holds, and the relay draws from half to one and a half times that. The lab's path always holds for 1 ms. Segments that are 0.8 ms apart are swapped 70% as often. Beyond 1 ms the error has the other sign.

**Fix,** of the first: only the loss is spared. It costs a hold of about a millisecond on as many of those packets as the path would hold.

**Still open** is the second. Holding for exactly the mean would suit the lab and no real path, so the gate would have to tell the spread. The benchmark was not run again: it needs thousands of flows on a quiet machine.
An earlier guess, that a late shard sent held packets in their old order, was a real fault but left the gap as it was ([rough paths](limits-and-rough-paths.md)).

**Test.** `PlayedPath.ReordersTheAnswerToARequestThatEndsAPause`; and `Roughness.ReordersSpacedSegmentsAsOftenAsAPathThatAlwaysHoldsThemEquallyLong`, expected to fail.
