# Bug 1403: one handshake made a decoy probe its MTU for all users

**Found** by a tester (a model), by reading; once listed as part of K16. A unit test showed it.

**Showed** when one user's handshake had a segment that came again after 3 s, cut to 1,024 bytes. An ICMP error that crosses no tap can bring that about, and the censor has a bundle.
From then on every flow of that shard to that decoy shrank its lost segments, and ordinary ones did not.

**Cause.** The shard remembered the decoy as one that probes, for good.

**Fix.** That memory is gone. A handshake speaks only for its own flow, and the [profile](0452-mtu-probing-is-not-in-the-profile.md) for the rest.

**Cost.** A site that turns `tcp_mtu_probing` on must be probed again. Until then, flows with a short handshake stall behind a black hole.

**Test.** `SegmentSizesTest.NoHandshakeMakesOtherFlowsLostSegmentsShrink`. It replaces a test that asked for the old behaviour.
