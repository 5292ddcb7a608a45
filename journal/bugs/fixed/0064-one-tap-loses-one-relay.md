# Bug 64: one tap that could not hear one relay cost streams

**Found by** an independent tester (a model) that checked a record of clients' requests. An 8 s cut from one relay to one tap reset 10 of 12 streams.

**Cause.** After 3.3 s the tap gave that relay's tagged flows to another relay, whose greeting tells a client that its tunnel is gone.

**Fix.** A tap asks the other taps, in turn, when they last heard each shard that it misses. The shard is gone only when all have missed it for 3.3 s. The answer is an age, so a real death is noticed as soon as before.
The tester had suggested that the client probe by every route first. Since bug 2 that cannot work: a relay that lacks one tap takes over no flow by any route.

**Cost.** Four small datagrams a second from each tap for each silent shard. During such a cut the relay's users wait, as under bug 2. New tunnels go to other relays.

**Tests.** `Fleet.ARelayIsNotGoneWhileAnotherTapHearsIt`, and the simulator's fault `cut-pair`.
