# Bug 17: relays' memory stayed at its peak

**Found** by the project's soak run, and traced by an independent tester (a model) that stressed the relay.

**Showed** as 18% more memory at rest after 30 minutes with faults, where the soak allows 10%.

**Cause.** No leak: pools keep their peak. Under heaptrack, of 1.41 MB of live growth, 990 KB were the `Packer`'s slots, 180 KB samples of distances, 145 KB the timer wheel's vectors and 74 KB a resolver channel.
Each has a bound, and together they come to about 12 MB a shard, the samples and the wheel apart. As much again was not live, and is probably pages that those blocks pin.

**Fix.** Each pool gives back what it has stopped using, so steady load allocates no more than before. The `Packer` frees the slots that lay unused for 10 s, a slot of the timer wheel
frees its vector after a lap without an entry, and the resolver keeps one channel once it holds no name. The samples stay: they are what a shard knows of its routes, at most 255 for each.

**Measured later.** Relays then [grew 10.3%](../open/1471-a-relays-memory-is-not-all-counted.md) in the soak.

**Tests.** `PackerMemory.ABurstLeavesNoneBehind`, `Timers.ABurstLeavesNoMemoryBehind` and `ResolverTest.ABurstLeavesOneChannelBehind`.
