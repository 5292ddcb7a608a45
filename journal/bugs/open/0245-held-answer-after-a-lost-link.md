# Bug 245: after its gate's link is back, a new flow's answers waited for a retransmission (partly open)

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

**Cause.** The fix of [bug 81](../fixed/0081-gate-without-link.md). Until first bytes that may have gone into a dead link are acknowledged or have left again, `Voice::would_show_gap` holds back all that lies beyond them.
So does a bare acknowledgement, whose sequence number would show a gap at the handoff. The wait ends at the next retransmission: within 2 s of the link's return if the gate was away for 2 s, and otherwise at the timer's own time.
A censor sees a flow that answers late after a link's failure, as if its acknowledgements had been lost.

**Fix.** The owner answers the client's try with its first bytes, which also carry the acknowledgement. It does so once for each loss of the link, when the link is back, the bytes' timer has run out at least once,
and the client's segment has data or a FIN and acknowledges none of them. If the bytes were lost, the censor sees a server that answers a request.

This had been rejected, because the owner cannot know whether the censor has seen the bytes, and each prompt answer is wrong in one of the two cases:

- The acknowledgement as it is shows a gap if the bytes were lost.
- One with the first byte's sequence number goes back if they were seen.
- To resend the bytes is, if they were seen, a retransmission that no timer explains.

But the third case now needs a second fault: the bytes passed the censor, were lost behind it, and the link failed before their repeat. And after a longer absence the owner already resends at a time that no timer explains.
Silence was wrong in every such flow.

**Open.** A SYN or a bare acknowledgement still draws nothing until the bytes have left again. A SYN says nothing of what the client has, so a censor could draw the retransmission with it. But a decoy would answer it with a challenge ACK, so the silence tells too, as would each of the three answers above.

**Cost.** That early retransmission.

**Tests.** `LostStart.*`. `Handed.AForgedSynIsAnsweredWhen*` is expected to fail.
