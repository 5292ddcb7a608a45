# Bug 1544: across a split backplane, a successor speaks after the old owner's reset (open)

**Found by** the promise check, in `egress` 15, while other work stalled some of the lab's links for over 2 s.

**How it showed.** Eight flows got a bare RST, and then a socket's packet. In the two that were read, that came 50 and 400 ms later.

**Cause.** In the flow that was traced, the owner reached only the up tap and one more, and another relay only the gate and the fourth. The gate gave the flow to that relay, which spoke.
The old owner, 2 s without its gate, released the flow at the up tap, and the client was reset. The gate had not heard of that, and passed the successor's retransmission.

It has the root of [bug 260](0260-gate-missed-the-reset.md): the tap that closes a flow cannot reach its gate.

**Why it stays.** The old owner and the up tap have the same input as if the gate had lost power, and the client must then be reset. The gate and the successor have the same as if those two had died, and the flow must then go on.
No message crosses the split, so to prevent this, one half must fail in its own case, which is the likelier one.

**Test.** `MissedReset.StopsASuccessorAcrossASplitBackplane`, expected to fail.
