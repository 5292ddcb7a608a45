# Could the decoy have sent this?

Both judges asked who had spoken, and not whether a server could have said it. So the simulator passed a protocol that put a reset which no decoy sends on 1.2% of
flows, and the lab's test for hung flows forbade the silence of a rebooted server. That test was why the reset had been invented.

| Option | Verdict |
|---|---|
| Add a test for each tell as it is found | What had been done. Each repair made a new tell that no test knew. |
| Compare each flow with a replay against a real kernel | Not built. The relay's TCP is already compared so, and a fault's timing cannot be replayed. |
| State what a Linux server that may crash or reboot can send, and hold every packet to it | Chosen. Real decoys' flows are held to the same rules in every run, so a wrong rule shows at once. |

The control found one wrong rule in its first minute. An IP ID that goes back was a break, but nginx did that on 3 of 1,887 ordinary flows: two of its processors
overtook each other by 20 µs. A packet may now be 1 ms late.

The test for stalls had one too. A client's RST was lost on its link, and the relay closed after its usual 60 s, as nginx would. Seven flows were convicted before
the evidence for a lost RST was applied to stalls too.

The rule that no flow label comes back convicted 13 flows, nearly all just after their relay had woken from a pause and sent its probe and its retransmission together. The
full segment always came last, by under 1 ms, and only on IPv6 at a change of label. The first guess was the joining of packets in a datagram, but IPv4 flows showed no reordering,
and the simulator none either. That fits the lab's own ports, whose GRO holds a full segment back and takes another label for another flow. This was inferred, not
reproduced. Labels that come within 1 ms now have no order.

## What the new tests found

| Found | Where | Cause |
|---|---|---|
| An IP ID was used twice, on 0.6% of flows with no fault | Simulator | The relay went on from the decoy's last packet to arrive, and not from its highest. |
| Acknowledgements up to 18 ms sooner than the decoy could send them, on 127 of 3,442 flows | `dip` | The relay made up for its own past lateness by sending early. |
| The same, 1 to 11 ms early, in a relay's first seconds | `crashes`, simulator | One late SYN-ACK among a few made the jitter seem large, and it was played both ways. |
| 5 of 2,793 flows stalled | `busy-profiles`, before the profiles' fix | The old checker missed a flow that stalls and then closes. |
| 6 leaks in 18,470 handoffs | `overlapping` | Up to 109,000 Restores a second delayed the backplane by half a second. Relays left out healthy taps, and routes moved onto them. |

The first guess for the leaks was a stall of the machine, because only every other pair of nodes was affected. That was one thread of the link simulator, and counting the
datagrams by kind showed what had filled it. Every report now has the links' worst lateness.

## The CPU cap

A control group would need a hierarchy that many containers lack, in one of two versions. The lab instead reads the relay's CPU clock each millisecond, and stops the
process once it has had its share of a 100 ms period. To the relay and its peers that is the same as a quota: all its threads stop, and its kernel goes on.

## Fallbacks under faults of taps

With each fault of a tap in turn, 10% of the flows that had a gate fell back. That measures the schedule, since a flow whose own tap is cut off cannot be taken over. The target of 2% is
applied to flows whose own taps had no fault, and both figures are printed.

The clients that could reach only one decoy were removed with the split into parts. They had found two faults about reused ports, which the simulator now meets on half of its connections.
