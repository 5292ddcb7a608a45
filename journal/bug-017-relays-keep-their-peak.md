# Bug 17: relays' memory stays at its peak (open)

**Found** by the project's soak run, and traced by an independent tester (a model) that stressed the relay.

**Showed** as 18% more memory at rest after 30 minutes with faults, where the soak allows 10%.

**Cause.** No leak: pools keep their peak. Under heaptrack, of 1.41 MB of live growth, 990 KB were the `Packer`'s slots, 180 KB samples of distances, 145 KB the timer wheel's vectors and 74 KB a resolver channel.
Each has a bound, and together they come to about 12 MB a shard, the samples and the wheel apart. As much again was not live, and is probably pages that those blocks pin.

**Not fixed.** The pools could be emptied where the shard trims its heap. That was not built: it loses no data, and only a soak of 43 minutes could show that the limit is met.

**Test.** `PackerMemory.ABurstLeavesNoneBehind`, expected to fail: a minute after a burst of 1,000 messages, 3.4 MB are still held.
