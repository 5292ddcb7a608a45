# Bug 284: the guide's upgrade of a relay of 0.3.0 cut new clients' streams

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with no fault: `drain` called the old relay idle, idle users opened streams there, and the restart reset them.

**Cause.** The fix of bug 185 is in the relay, and the one that is drained for an upgrade lacks it. Only the changelog said to wait for its tunnels.

**Fix.** `drain` waits for the tunnels that a relay calls bound ([bug 288](0288-idle-old-client-after-a-drain.md)), and for all tunnels of a relay that cannot tell.

**Cost.** Such a drain takes up to 150 s longer.

**Test.** `test_a_drain_waits_for_bound_tunnels_and_for_all_of_a_relay_that_cannot_tell`, in which a stand-in serves a relay's metrics without the count, as 0.3.0 does.
