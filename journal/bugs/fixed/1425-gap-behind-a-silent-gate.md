# Bug 1425: an owner left a gap if its gate lost link and backplane together (fixed)

**Found by** the simulator, with all kinds of fault and `--drift 0.0002`: seed 6000136, flow 9, at 6a96f1f1.

**How it showed.** The gate's machine stood still for 4.8 s, just as the owner's first bytes passed. The client first heard an ACK 6,031 bytes past the decoy's last.

**Cause.** An owner holds back what lies beyond its first bytes once a pong says that the link is down ([bug 81](0081-gate-without-link.md)). This gate sent no pong.

**Fix.** A gate that is away counts as one without its link, for successors too, and bytes that are resent meanwhile do not count as delivered.

**Cost.** That of [bug 245](../open/0245-held-answer-after-a-lost-link.md), now also after a cut of 2 s within a flow's first round trip.

**Test.** `Handed.NorDoThoseThatLeftJustBeforeTheGateFellSilent` and `ASuccessorLeavesNoGapBehindAGateThatWasAway`.
