# Could the decoy have sent this?

Subject: Testing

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

## Runs before the published one

No stream had a wrong byte in any of them. Only the first had 17 clients.

| Code; part | Handoffs | Found |
|---|---|---|
| `2b98d29`; `overlapping` | 18,470 | The 6 leaks, 10 unanswered, 40 late resets, 504 early answers |
| `d792130`; `overlapping` | 12,601 | 3 unanswered, 87 resets that answered nothing, 42 early answers. The storm of Restores was still there. |
| `2132dc1`; `overlapping`, `crashes`, `absences` | 31,094 | 1 unanswered, whose segment had gone to a relay killed 20 ms before. The judge now allows for that. |
| `090ba4b`, `54beb11`; `overlapping` twice, `crashes` | 33,377 | The 13 flow labels, 1 early answer |
| `ea1ae78`; `busy-profiles`, recorded with eleven spinners a core by mistake | 2,130 | 124 fallbacks that stalled, 33 lost streams, 36 silent cuts. With four spinners, nothing. |
| After `3d93d15`; `overlapping` twice | 19,405 | 8 unanswered, 2 died, 2 spoken to after a reset, 1 real decoy convicted. 2 streams counted as lost, probably opened on a tunnel whose relay had died unnoticed behind a cut tap. |

The simulator's earlier campaigns on this protocol, of about a million handoffs each, found streams that stuck after a tap's fault, a handoff through two taps in series of which one had been wiped, and
a grant that was used 12 s late. Under the old judge, 10,066,930 handoffs at `9b05e11` had one stall and 8,892 claims in doubt.

A model that had written neither the judges nor the protocol read both against the old test for hung flows. It found three places too lenient, and each was tightened before the published run: a stall after any
abort was excused, a cut of the client's tap counted after 2 s and not 6, and the simulator let a missing reset pass as a rare flaw.

## False convictions in later runs

| Convicted of | What had happened | Change |
|---|---|---|
| `leak` | The flow's first SYN passed before the checker began. Its second crossed the decoy's own second SYN-ACK, which thus seemed to come from nowhere. | Such a flow is left out. |
| `too_soon` | The same, but the second SYN-ACK left after the second SYN had passed, and so seemed to answer it 4 ms early. | A SYN-ACK is not timed. No relay sends one. |
| `header_break` | The real decoy's first two packets after its SYN-ACK had swapped. No earlier IP ID showed that one was missing. | Marked frames may precede the first ID that came. |
| `died_without_cause` | Its client's tap was cut off for 8 s, and its gate was wiped before the client's next try, 12.3 s after its last packet. | The span for a cause allows for that back-off. |

An IP ID that comes within the allowed millisecond no longer counts as skipped. No run had convicted one, but relays now reorder packets as their decoys' paths do, and after a crash one skip fails the check.
