# Bug 936: with a long `egress.deny`, one user's UDP reset other users' streams

**Found** by an independent tester (a model), on the real programs.

**Showed** with 100,000 denied addresses and one user who received 2,000 datagrams a second. The shard refused every flow as overloaded, and two other users' chats were reset.

**Cause.** The policy walked its lists for each datagram, which took 1.2 ms. Each shard also copied them at a reload, on its own thread.

**Fix.** The lists of prefixes and ports are sorted once, where the settings are read, and shards share them. A question is a binary search.

**Cost.** A sort at each reload, off the shards' threads.

**Tests.** `EgressPolicy.AListAThousandTimesAsLongIsHardlyDearer` and `PrefixSet.AgreesWithAWalkOfItsList`.
