# Bug 123: when the larger of two relays died, no flow got a successor

**Found** by an independent tester (a model) that tested the core.

**Showed** when a relay of four shards was killed beside one of a single shard: none of its 15 flows was finished.

**Cause.** A gate that lost over three quarters of the shards took itself for the one that was away, and went on doing so for as long as it remembered the old number: 30 s. Successors may speak for 3.6 s.

**Fix.** It is away only while it also hears none of the rest. The survivor's unbroken pings show that the gate's own link is sound.

**Cost.** A gate that comes back from a cut waits a second from when it hears the first shard, and no longer from when it hears a quarter of them.

**Test.** `OddRelay.TheLastOneSucceedsMostOfTheFleetsShardsAtOnce`.
