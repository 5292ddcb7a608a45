# Bug 245: after its gate's link is back, a new flow's answers wait for a retransmission (open)

**Found by** the simulator, as "a dead flow's segment drew no reset": `--faults unplug-tap,reroute --seed 191`, flows 10 and 13, at e510fda. Later changes moved the seed, and 179,377 handoffs at c824d67 had no such flow.

**How it showed.** The flow was alive. Tap 1 is flow 10's gate.

| Time, s | |
|---|---|
| 0.985 | The claim wins. |
| 1.000 | Tap 1 loses its link. The owner's first bytes go into it 17 ms later. |
| 1.3 to 10.2 | The client tries again four times, and the owner resends into the dead link. |
| 11.834 | The link is back, and the client's next try reaches the owner through tap 1. |
| 11.867 | The owner's acknowledgement goes to the gate as a played loss. |
| 13.582 | The owner resends its first bytes. The flow goes on, and ends normally. |

**Cause.** The fix of [bug 81](bug-081-gate-without-link.md). Until first bytes that may have gone into a dead link are acknowledged or have left again, `Voice::would_show_gap` holds back all that lies beyond them.
So does a bare acknowledgement, whose sequence number would show a gap at the handoff. The wait ends at the next retransmission: within 2 s of the link's return if the gate was away for 2 s, and otherwise at the timer's own time.
A censor sees a flow that answers late after a link's failure, as if its acknowledgements had been lost.

**No fix was built.** The owner cannot know whether the censor has seen those bytes, and each prompt answer is wrong in one of the two cases:

- The acknowledgement as it is shows a gap if the bytes were lost.
- One with the first byte's sequence number goes back if they were seen.
- To resend the bytes in answer to the client's segment is, if they were seen, a retransmission that neither a timer nor a duplicate acknowledgement explains.

Silence fits both, since any path loses packets. A client's segment that was sent after the bytes were due and does not acknowledge them does not settle it, as they may have been lost behind the censor.

**Test.** `Handed.AClientIsAnsweredAtOnceWhenTheLinkThatLostTheFirstBytesIsBack` is expected to fail.
