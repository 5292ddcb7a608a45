# Bug 260: an owner speaks after its client's reset, if the gate was cut off at that moment (narrowed)

**Found by** the simulator: `--faults cut-tap,cut-pair,cut-relay --seed 118`, flows 27, 39 and 52, at 62eb63f. It is what [bug 86](../fixed/0086-speaks-after-reset.md) left.

**How it shows.** The client's tap has not heard the owner for 4.2 s, closes the flow, and has another relay reset the client. The gate is cut off just then. When it is back, the owner's retransmission passes, 1.2 s after the RST.

**Cause.** The relay that resets the client tells the gate once, and the owner cannot hear the tap that closed the flow.

**Narrowed.** A tap that has closed a flow for want of an owner now sends its entry to the gate when that is back, and repeats it until it is acknowledged. It did so only for flows under 26 s old.

**What is left.** That word races the owner's next packet, and none is sent if the cut was too short for the tap to notice.
The closing tap cannot tell a gate that is cut off from a dead one, and the gate cannot tell a tap that has closed the flow from one that has not.
So one of them must wait for the other. If the tap waits, a dead gate's flows get no RST. If the gate waits, a silent tap stops flows that nobody has closed. Each needs one fault, where this bug needs two at once.

**Test.** `MissedReset.IsToldToAGateThatComesBackHoweverOldTheFlow`. `MissedReset.StopsTheOwnerThoughNoTapNoticedTheCut` is expected to fail.
