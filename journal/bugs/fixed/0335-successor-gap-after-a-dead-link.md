# Bug 335: a successor leaves a gap where the first bytes met a dead link

**Found by** the simulator, once in 3.6 million handoffs: seed 851888000568, flow 141, at b963709.

**How it showed.** The gate's link failed 3 ms before the owner's first bytes, and the owner was killed 40 ms later. When the link was back, the client first heard a successor's acknowledgement 10,966 bytes past the decoy's last byte.

**Cause,** by the trace and by reading. An owner that may have lost its first bytes sends nothing beyond them ([bug 81](0081-gate-without-link.md)). A successor begins after the last byte that its gate passed, and did not keep that rule.

**Fix.** A successor that finds the gate's link down, or sees it fail, keeps the same rule from the will's handoff point. On that seed the client now first hears the first bytes, in answer to its next try.
To do so after every succession would stall flows whose first bytes are merely on their way.

**Two cases were left, and are now fixed.** The link may be back before the successor begins. So the rule holds if its shard has seen that link down at any time since the visit began.
And no tap may know how far the client has come. The successor then keeps the rule for a flow that has sent no more than a first flight, and after 300 ms sends its first bytes again.

**So is a failure between two of the successor's pings,** which in a large fleet are 360 ms apart. A tap now reports each failure for two such turns at least, and up to a second. A successor whose turn was over 30 ms ago pings the gate ahead of its claim.
To put the time of the last failure in the pong would be exact, but changes the protocol. A failure that the daemon never sees is [bug 191](../open/0191-link-fails-unseen.md).

**Cost.** That of [bug 245](../open/0245-held-answer-after-a-lost-link.md), now for successors too. After a flap of the link, its tap starts no handoff for those two turns.

**Test.** `LostBeforeSuccession.*`, `ChangingLink.ABriefFailureIsTold*` and `VoiceTest.ASuccessorAsksAboutTheGatesLink*`.
