# Bug 18: a successor aborts (partly fixed)

**Found by** the promise check. A reviewer (a model) found by reading that played losses make it more frequent.

**How it showed.** Under overlapping faults 0.6% of successions ended with a reset and not with the decoy's normal close.

**Cause.** The client lacks bytes that the successor cannot get. A packet that the relay played as lost never left it, so it was not in the gate's archive either.

**Fix.** Such a packet now goes to the gate with `kPlayedLoss` in its number. The gate records and archives it, and drops it. A gate of 0.3.0 refuses it, and the relay ignores that refusal.

The first version let a played loss count as the first bytes behind the decoy's, and the simulator found a gap at the handoff. The gate now ignores it until real bytes have passed.

A successor also aborted while its gate was cut off or had no link. That reset was lost, and the client waited until it gave up (3 flows in 107,608 simulated handoffs). It now waits for the gate, and searches again.

**Still open.** Bytes that the archive has overwritten, or that were lost on the backplane, exist nowhere. Any others in their place would break the client's record, or put two contents under one sequence number,
which no server does. A reset is the one thing left that a decoy could send. The same holds for the last 7 bytes of a record, which are too few to mark as filler.

A client that lacks bytes only challenges that reset, and needs a second one. It waits until it gives up if no relay answers the challenge (`no-answer`). At one tap, 1 of 24,750 simulated handoffs did so:
the successor aborted at 2.51 s and was paused at 2.54 s, the challenge came at 2.56 s, and the tap lost its power before the relay woke.

A slow tap does the same (`--leases --drift 0.0002 --seed 740054` at 290cb1f9, flow 33). The challenge reached the successor 250 ms late, and a relay answers no straggler that is over 200 ms old. The client waited for 28 s.

**Cost.** The backplane carries the played losses too.

**Test.** `HoleTest.ASuccessorDoesNotAbortIntoADeadLink`, `Voice.ShowsItsGateThePacketsThatItPlaysAsLost`, `Path.APlayedLossReachesTheArchiveAndNotTheClient` and `APlayedLossLeavesNoGapBehindTheDecoysLastByte`.
`HoleTest.AFlowEndsNormallyThoughTheGateHasLostTheBytes` is expected to fail.
