# Bug 404: a successor gives a flow up sooner than the fault model allows

**Found by** the simulator at fa2a676, on nine flows of two runs in 2.4 million handoffs. It was not tried on the real programs.

**How it shows.** The client's next try draws a reset, as from a rebooted server. No byte is wrong, and the decoy is not heard.

- Seed 608956000609, flow 150. One relay is cut off for 1.6 s, and the gate's link fails in that time. The owner is then killed, and that relay succeeds it. It gives the flow up 1.0 s after the link failed, where `gate-unreachable` says 2 s.
- Seed 608956000631, flow 121. The owner and its successor are killed. The next relay gets the flow 3.5 s later and releases it at once, where `no-successor` says 3.6 s. This seed fails at 4782fb5 too.

**Cause,** by reading. In the first, a shard times a tap's absence for all its flows together, so its own earlier cut counts against a flow that it did not yet have. The second fits the gate's count, which goes in steps of 268 ms from the flow's start: 14 of them can pass in 3.49 s.

**Fix.** A gate that grants a flow has just been heard. So for that flow it is away only 2 s after the grant, or after its link was seen to fail.
The gate now counts from the end of the step in which it lost the relay, and so closes an orphan after 3.6 to 3.87 s.

**Cost.** Another tap may reset the client after 4.03 s at the earliest. The margin to that has shrunk from 0.27 s to 0.16 s.

**Test.** `SuccessorOfAnUnpluggedGate.WaitsAsLongThoughItWasItselfCutOffBefore` and `Fleet.NoFlowIsOfferedOnlyToBeReleasedBeforeItsTime`. The seeds replay only at a86ffd3 and before.
