# Bug 5602: a gate that was 10 ms overdue was given up (fixed)

**Found by** a tester (a model), with a patched simulator and lab.

**How it showed.** Under stalls of the taps, `no_gate` was the cause of 62% of plain flows in the simulator, and of 46% in the lab.

**Cause.** 08c17862 rightly sends no claim to a gate that may be dead, since an open claim is never released. But it also gave the flow up, as if "cannot tell" meant "dead". A gate that has only stalled holds the decoy's answer back too, so the race is still open.

**Fix.** The relay neither claims nor gives up while the gate is overdue. It claims once the gate is heard, and releases the flow once the gate is silent, by the rule that every watched flow already has.

The report's cure was to claim at once. That would leave an open claim on every flow whose offer comes in the 80 ms after a gate's death, and not only in the first 25. Each such client is reset or held up, against P4.

**Cost.** After a gate's death, a flow with an offer is released up to 55 ms later, together with those that have none. The claim goes out a round trip after the stall has ended, so an answer that waited at the gate still wins, and the flow then counts as `decoy_answered`.

**Tests.** `HandoffTest.AGateThatStallsBrieflyIsNotGivenUp`, and `NoClaimGoesToAGateThatHasMissedAPing` for the dead gate.
