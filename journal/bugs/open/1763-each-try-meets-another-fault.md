# Bug 1763: a dead flow draws no reset while each of its client's tries meets another fault (open)

**Found by** the simulator, with all kinds of fault and `--recover`: seed 959110000007, flow 17.

**How it shows.** The gate lost power. The client's tries met the dead link, a paused owner, that owner cut off, and a loss on the path. The owner was then killed, and the try after 11 s drew nothing either.

**Cause.** That try came 3.7 s after the owner's death, and a tap waits 4.2 s for a successor. None can come without the gate.

**Why it stays.** The tap cannot tell a dead gate from one that it merely does not hear, which may be giving the flow to a successor. To reset sooner would widen [bug 1544](1544-a-successor-speaks-after-the-old-owners-reset.md), where a packet follows the reset. It was not built.

**Test.** `DeadFlow.ATryIsAnsweredSoonAfterTheOwnerHasFollowedItsGate` and the seed, both expected to fail.
