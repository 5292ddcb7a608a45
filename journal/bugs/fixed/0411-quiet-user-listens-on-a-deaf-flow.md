# Bug 411: after a cut of 2 s a quiet user listened on a flow that had left the tunnel

**Found by** an independent tester (a model), on the running programs.

**How it showed.** Twelve users each held a stream whose destination pushed a line every 5 s. A tap was cut off for 1.8 s, or the users' uplink for 2 s.
With visits of 10 to 30 s, pushes came 12 to 20 s late for 5 users. With visits of 120 to 150 s, 8 to 10 streams were lost.

**Cause.** After two TCP timeouts a relay takes a flow out of its tunnel. TCP then recovered, and the visit played on with padding under the flow key.
The client took that for a steady listener and started no other flow, though only another could have brought it the last ack. After 58 s the relay took the client for gone.

**Fix.** A relay's record on a flow that has left its tunnel holds that flow's own last ack, at offset 0, in place of padding. A flow that is still in its tunnel never
carries that. The client takes the flow out of its tunnel too, plays the visit to its end, and no longer counts on it. It does the same where it has left by itself, having missed the relay's first record.
The frame is an old one with its old meaning, and no record changes in length or time.

**What lost,** on paper.

| Idea | Why not |
|---|---|
| Keep a stalled flow in its tunnel | Flows that a censor has frozen would count toward the tunnel's limit of flows, and keep it alive. |
| Let it join again once TCP recovers | Its last ack may have gone out already, and a later ack would cover records that were dropped meanwhile. |
| Leave a flow at a last ack that came by another | That can overtake the flow's last records, which hold frames. |

**Cost.** One more visit for each listener that stalls.

**What is left.** The bug remains if either end is of version 0.3.0. Such a relay still sends padding, and such a client knows the frame but does not plan by it.

**Tests.** `Client.ListensOnNoFlowThatItsRelayHasTakenOutOfTheTunnel` and `LaneTest.ADetachedFlowSaysSo*` fail without the fix. `LaneTest.ALastAckByAnotherFlow*` guards the last idea above.
