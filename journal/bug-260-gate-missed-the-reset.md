# Bug 260: an owner speaks after its client's reset, if the gate was cut off at that moment (open)

**Found by** the simulator: `--faults cut-tap,cut-pair,cut-relay --seed 118`, flows 27, 39 and 52, at 62eb63f. It is what [bug 86](bug-086-speaks-after-reset.md) left.

**How it shows.** The client's tap has not heard the owner for 4.2 s, closes the flow, and has another relay reset the client. The gate is cut off just then. When it is back, the owner's retransmission passes, 1.2 s after the RST.

**Cause.** The relay that resets the client tells the gate once, and the owner cannot hear the tap that closed the flow.

**No fix was built.** The closing tap cannot tell a gate that is cut off from a dead one, and the gate cannot tell a tap that has closed the flow from one that has not.
To wait for the gate's answer leaves a dead gate's flows without their RST. To repeat the word only races the owner's next packet. An owner could give up every flow whose gate returns while another tap is silent,
which kills flows that no tap has closed. None of these was tried.

**Test.** `DeadFlow.AGateThatMissedTheClientsResetPassesNothingMore`, expected to fail.
