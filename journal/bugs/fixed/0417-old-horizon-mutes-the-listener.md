# Bug 417: pushes stopped for the rest of a visit after a censor had stopped breaking flows (fixed)

**Found by** an independent tester (a model), on the running programs.

**How it showed.** For 25 s a censor reset flows at 15 KB. After that, users only listened, on visits of two minutes with no room upward. Up to 6 of 12 got no byte and no error for 71 to 95 s. None was lost.

**Cause.** The relay's horizon outlives the censor. Past it a record carries only a probe, whose ack lifts the horizon. The listening visit had no room for that ack, and an owed ack started no visit.

**Fix.** The answer to a probe is a debt like credit or a stream's end: after 3 s without room the planner starts a visit for it. A probe is credit of 0, as it always was on the wire.
The debt ends when a record carries the ack, or when the flow ends or brings other frames. If the ack is lost, the next probe renews it. A stalled flow's probes are the same.

**What lost,** on paper. To count every ack that is owed for long. Each push would then cost an idle client a visit.

**Cost.** One visit in 3 s at most, while probes arrive. In virtual time, on 12 seeds, a listening client made exactly as many visits as before: in 17 minutes with no censor, and in 10 minutes of one that went on freezing flows at 8 or 15 KB.

**What is left.** The fix is in the client's planner, so a client of version 0.3.0 still has the bug.

**Tests.** `LongListener.PushesGoOnOnceTheCensorHasStoppedBreakingFlows`, which failed on 12 of 12 seeds without the fix, and `TunnelTest.AnAnswerIsOwedOnlyToAProbeOnAFlowThatGoesOn`.
On the running programs the tester's script then had no push later than 5.3 s, in three runs of 12 users.
