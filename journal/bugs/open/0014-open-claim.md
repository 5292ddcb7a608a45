# Bug 14: a client hears nothing while its gate is cut off behind a grant (fixed for a lone tap)

**Found by** the simulator. An independent tester (a model) showed it on the real programs: 60 s of silence.

**Cause.** The gate has silenced the decoy, and the winner has not heard that it won.

**Fix, where the gate is its clients' only tap.** No other tap can have acted on the grant, so a gate that has heard no relay for 1 s takes it back if it is unused. The decoy's next try passes, and the client gets its page.
The entry then refuses every claim and notice: the model fails without that (`FOR_GOOD`). It takes a running daemon. The simulator judges such a flow as plain, and convicts any relay's packet on it. On the real programs the client was answered after 1.35 s of a 60 s cut.

**Why no fix is possible with more taps.** The gate cannot tell a lost answer from one that arrived, after which the other taps were told and reset the decoy. The relay cannot tell a lost answer from a lost claim. The model fails if the gate takes
its grant back (`NO_TAKING_BACK`), and if the relay ends the flow (`NO_GUESSING`).

A reviewer (a model) worked out a third way: tell the other taps only after the gate has confirmed the first packet. A won flow then hangs if that confirmation is lost, and a gate that is wiped meanwhile leaks. Worked through again, it gains nothing: the confirmation is lost as often as the grant was, and the same client then hangs. It was not built.

**If the claim itself is lost,** the flow is plain and passes its gate. But the relay releases nothing, so the other taps keep their watch, and the flow hangs if its way back moves onto one of them during the cut.
The real programs did so in both runs in which the cut began 4 to 6 ms before a claim. The lab test of [bug 407](0407-watch-at-a-cut-off-tap.md) can meet this too, in an estimated 1 run in 40.

**Checked again without leases.** The model has today's rules, and still fails without `NO_TAKING_BACK` or `NO_GUESSING`.

**Test.** `LoneGate.*`. With three taps, `OpenClaim.TheDecoyIsHeardAgainIfTheGateIsCutOffBehindItsGrant` and `HeldWatch.APlainFlowOutlivesAMoveOffAGateThatMissedItsClaim` are expected to fail.
