# Bug 78: a tap that restarted among full tables never became ready

**Found by** an independent tester (a model) that tested the taps. Every ordinary visit to a listed decoy failed for as long as it watched.

**Cause.** A new boot hashes flows to other buckets, so some of those that it was told of found theirs full. Its peers kept trying, it kept waiting, and meanwhile it dropped all that listed decoys sent.

**Fix.** The table has a quarter more buckets, which are spare. A new watch needs its home bucket, but a flow that may have been claimed spills into a spare one. With every home bucket full about 8% spill. Only a bucket that has spilled costs a second lookup.
A tap that is not ready also passes every connection that it has seen begin, and waits 270 s at most.

Two ideas lost. To displace closed entries would let their decoys be heard. One hash seed for all taps fails when their `max_flows` differ.

**Cost.** 256 bytes more for each of `max_flows`: 320 MB by default.

**Tests.** `Readiness.ATapThatRestartsAmongFullTablesTakesEveryFlow`, `Path.UntilReadyItServesTheConnectionsThatItHasSeenBegin`.
