# Bug 938: dials to a dead site took all descriptors, and the relay blamed its uplink

**Found** by an independent tester (a model), on the real programs.

**Showed** with 2,048 descriptors and one user who kept 500 dials going to a dead site with six addresses. `/health` said that the uplink seemed dead, and a light user's new stream took 12 s.

**Cause.** Admission counted one descriptor for a stream, and a dial holds up to twelve. A probe of the uplink that got no descriptor counted as unanswered.

**Fix.** `SpareSockets` counts each stream's sockets beyond its first, and admission sees them. They may fill a shard to three quarters, and a tunnel gets at most 128, and no more than it leaves to the others.
A dial that gets none gives up its oldest attempt for the next address. A shard with no descriptor for a probe gives no verdict on its uplink.

**Cost.** Such a dial gives each address but the last 2 s, in place of the rest of its 30.

**Tests.** `SessionTest.DialsToADeadSiteLeaveOthersTheirDescriptors` and `DialerTest.WithNoSocketToSpare*`.
