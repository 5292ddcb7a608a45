# Bug 5602: a gate that is 10 ms overdue is given up (open)

**Found by** a tester (a model), with a patched simulator and lab.

**How it shows.** Under stalls of the taps, `no_gate` was the cause of 62% of plain flows in the simulator, and of 46% in the lab.

**Cause.** `Handoff::decide` leaves a flow plain as soon as its gate seems silent, though the decoy's answer is stalled with it.

**Not yet tried.** Wait for the gate. That may hold a plain flow up behind a dead one, which `HandoffTest.NoClaimGoesToAGateThatHasMissedAPing` guards.

**Test,** expected to fail: `HandoffTest.AGateThatStallsBrieflyIsNotGivenUp`.
