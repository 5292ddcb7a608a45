# Bug 3: a wiped tap forwarded while the only nodes that knew of a flow were away (a stall stays open)

**Found by** the simulator, in 75 of 300 runs with one tap. An independent tester (a model) showed it on the real programs, with the relay paused for 3 s.

**Cause.** A tap that started empty waited for no silent relay, and for a silent tap only 5 or 30 s. Custody was meant to cover dead relays, but took up to 10 s to find a flow.

**Fix.** A tap is ready on answers: from a ready tap that covers its clients, or from every node. Otherwise it waits 270 s ([the rule](../../../docs/design/handoff.md#when-a-tap-is-ready)). A relay that has just restarted has lost its flows, so it says
so in its pings and counts as missing. Custody is deleted. While it waits, the tap passes and takes over every connection whose SYN-ACK it has seen, and raises its ports after 30 s at most.

Wrong turns:
- With the ports kept down for the whole 270 s, a lone tap lost 254 streams in 300 simulated runs.
- A witness must have been ready when it *began* to list its entries, or two wiped taps vouch for each other.
- A watch may still be on its way to the witness. So the witness waits 160 ms, and a relay refuses a flow whose watches lie farther apart.
- A long simulated run found one leak in 872,223 handoffs: a tap that had been told only of an earlier connection on the same ports passed the later one's packets. It now holds those back too.
- The model then showed that a wiped gate's "I know of no claim" ended watches whose relay had spoken through it. Such an answer now counts only if the same relay process has disowned the flow.

**Cost.** With no witness, and a relay dead or lately restarted, connections to listed decoys that began before the wipe lose their packets for 270 s, and dead flows among them draw no reset. A plain flow whose gate and relay both
lose their memory in its handshake hangs (bug 13): 19 flows for 872,223 handoffs under the simulator's overlapping faults.

**When every node restarts at once,** each had exactly what it has at a station's first start, and the decoy was heard: 1 of 200 simulated runs with one tap. A tap's [record](../fixed/0175-unlisted-around-a-taps-restart.md) now tells it that it has run before,
and it tells the shards and the other taps. So a power cut of the whole station costs a wait of 270 s, and only a true first start costs none. That also closed a hole found by reading: a relay that restarted
near the end of a tap's wait took the tap's readiness for a first start, and vouched for flows that it had lost.

**What stays open.** If the group's taps all lose their disks as well, nothing differs from a first start, so no rule can serve both. And a flow that every node has lost draws no reset while its tap waits: the tap cannot tell
its client's segments from an ordinary connection's, nor the decoy's reset from one that P1 forbids. The client gives up after 30 s, and its streams go on.

**Tests.** `Readiness.*`, `Fleet.KeepsItsPromisesWithOneTap`, `Fleet.AWatchIsHeldIfItsRelayMayHaveSpokenThroughAGateThatWasWiped`, and the model, which no longer assumes that some node remembers.
`Readiness.AFlowOutlivesTheWipeOfEveryNodeAndDisk` and `test_no_flow_stalls_that_every_node_has_lost` are expected to fail.
`Fleet.KeepsItsPromisesWithOneTap` passed by luck: 150 runs like its own had 61 such stalls, all with a client that only waited. It now excuses those flows, and no others, and leaves them to the strict expected failure.

A second checker (a model) agreed that this stall has no fix: a reset needs the flow's ports and sequence number, no node has them, and the client sends nothing. A relay could keep them in a file, but that lists its users, and would have to be synced
at every packet to outlast a power cut. The checker added one piece of evidence: the flow must have spoken until the fault, or a stall with another cause would pass for this one. All 54 such stalls in 150 runs had it.
