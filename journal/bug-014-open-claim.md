# Bug 14: a client hears nothing while its gate is cut off behind a grant (open)

**Found by** the simulator. An independent tester (a model) showed it on the real programs: 60 s of silence.

**Cause.** The gate has silenced the decoy, and the winner has not heard that it won.

**Why no fix is possible.** The gate cannot tell a lost answer from one that arrived, after which the other taps were told and reset the decoy. The relay cannot tell a lost answer from a lost claim. The model fails if the gate takes
its grant back (`NO_TAKING_BACK`), and if the relay ends the flow (`NO_GUESSING`).

A reviewer (a model) worked out a third way: tell the other taps only after the gate has confirmed the first packet. A won flow then hangs if that confirmation is lost, and a gate that is wiped meanwhile leaks. It trades P1 for a rare stall, and was not built.

**Test.** `OpenClaim.TheDecoyIsHeardAgainIfTheGateIsCutOffBehindItsGrant`, expected to fail.
