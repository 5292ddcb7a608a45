# Bug 34: a tap can add more than 50 µs at p99

**Found** by the project's own `./run bench tap`.

**Showed** as 53.8 µs in one run, and 54 to 60 in single rounds, at 40 Gbps on virtual machines. No physical card has been tried.

**Cause.** Not shown. [tap-delay.md](../../decisions/tap-delay.md) suspects that the host stalls a lane.

**Open.** `./run bench tap` used to exit 0 on this miss, and now exits 1.

**Test.** None, since the bug lies in the machine's speed and so cannot be staged. `./run bench tap` has the target. A timed test with a mark that was not strict passed whether or not the bug showed, and was removed.
