# Bug 404: a successor gives a flow up sooner than the fault model allows (open)

**Found by** the simulator at fa2a676, on nine flows of two runs in 2.4 million handoffs. It was not tried on the real programs.

**How it shows.** The client's next try draws a reset, as from a rebooted server. No byte is wrong, and the decoy is not heard.

- Seed 608956000609, flow 150. One relay is cut off for 1.6 s, and the gate's link fails in that time. The owner is then killed, and that relay succeeds it. It gives the flow up 1.0 s after the link failed, where `gate-unreachable` says 2 s.
- Seed 608956000631, flow 121. The owner and its successor are killed. The next relay gets the flow 3.5 s later and releases it at once, where `no-successor` says 3.6 s. This seed fails at 4782fb5 too.

**Cause,** by reading. In the first, a shard times a tap's absence for all its flows together, so its own earlier cut counts against a flow that it did not yet have. The second fits the gate's count, which goes in steps of 268 ms from the flow's start: 14 of them can pass in 3.49 s.

**No fix was tried.** The first needs that time kept for each flow. In that run the link stayed down for 3.7 s, so the flow would probably have died at a later try.

**Test.** `SuccessorOfAnUnpluggedGate.WaitsAsLongThoughItWasItselfCutOffBefore` is expected to fail. It stages the first case, and `Fleet.NoFlowIsOfferedOnlyToBeReleasedBeforeItsTime` the second. The seeds replay only at a86ffd3 and before.
