# Bug 34: a tap can add more than 50 µs at p99

**Found** by the project's own `./run bench tap`.

**Showed** as 53.8 µs in one run, and 54 to 60 in single rounds, at 40 Gbps on virtual machines. No physical card has been tried.

**Beside pages** it added 49 µs at 92 pages a second and 95 in an overloaded run on a Xeon, and 71 to 130 µs on a slower EPYC ([one-node.md](../../runs/one-node.md)). There a frame also waits behind refracted flows' packets in its queue, and behind the rig's handling of them. Those two were not told apart.

**Cause.** Not shown. [tap-delay.md](../../decisions/tap-delay.md) suspects that the host stalls a lane.

**Open.** `./run bench tap` used to exit 0 on this miss, and now exits 1.

**Test.** None, since the bug lies in the machine's speed and so cannot be staged. `./run bench tap` and `./run bench one_node` have the target. A timed test with a mark that was not strict passed whether or not the bug showed, and was removed.
