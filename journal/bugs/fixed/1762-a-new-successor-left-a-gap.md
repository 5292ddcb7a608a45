# Bug 1762: a successor that had just started left a gap (fixed)

**Found by** the simulator, with all kinds of fault and drifting clocks: seed 959110000348, flow 18.

**How it showed.** A gate stood still for 6 s, and lost the owner's first bytes. It then gave the flow to a relay that had started 0.8 s before. The client first heard bytes that lay 287 past the decoy's last.

**Cause.** A successor keeps the rule of [bug 335](0335-successor-gap-after-a-dead-link.md) if it has seen the gate's link down, or the gate away, since the visit began. One that was not yet running has seen neither.

**Fix.** A link counts as down until a shard first hears its tap. On that seed the client now first hears the first bytes.

**Cost.** That of bug 335, for flows that began before their successor started.

**Test.** `UnheardGate.NorDoesOneThatFirstHeardTheGateAfterTheHandoff`, and the seed.
