# Bug 450: a handshake of over 4 s got no service

**Found by** a tester (a model), with conditions from other projects' reports.

**Showed** behind an MTU black hole, where both ends need 3 s to shrink their segments: none of 10 transfers arrived. Behind an uplink with 5 s of queue, 1 of 6 did. Ordinary visits worked in both.

**Cause.** A relay waited 4 s for the offer, and no longer than 5 s after the SYN for the hello. Those 5 s did three more jobs, so neither number could simply be raised.

| The 5 s after the SYN were when | Now |
|---|---|
| No tap can become the flow's gate any more | 10 s (`kOldestSyn`). A released watch lasts 12 s at its gate, where it lasted 10. |
| A tap asks how a live relay's watch has ended. To ask the gate ends the watch. | 26 s (`kClaimWindow`). A lost relay's is still asked about at once, and a relay disowns the strays of a flow that it does not have. |
| Answers that know nothing end a watch | 10 s if every tap was asked, since none was then the gate or can become it. Otherwise 26 s: the one that is not heard may be the gate, and grant a claim until then. |
| A closed flow can be news to a tap that went away then | 26 s |

**Fix.** After its 4 s a relay waits on until 25 s after the SYN, if the handshake is merely slow: [handoff.md](../../../docs/design/handoff.md#slow-handshakes) has the conditions. A client gives a handshake up after 30 s of silence.

| In the lab | Transfers that arrived | They took | A direct one |
|---|---|---|---|
| Black hole at 1,400 bytes, 100 KB, three runs | 18 of 18 | 9 to 14 s for the first, then 0.7 to 5.2 s | 7 s |
| 5.1 s of queue at 0.5 Mbit/s, 200 KB, one run | 3 of 3 | 23 to 38 s | 35 s |
| A round trip of 2 s to a relay that had seen nobody, 200 KB, one run | 3 of 3 | 6 to 24 s | 10 s |

Behind the queue 22 flows were taken over, and 6 were refused as `watch_late` or `no_offer`, which was not traced. The simulator has no such users. With all its faults, 80 runs and 24,618 handoffs broke no promise.

**Why not 25 s for every flow.** Both by reasoning.
- A watch holds up the decoy's packets that cross another tap than the gate, if the gate's link has failed unseen ([bug 191](../open/0191-link-fails-unseen.md)). That stall would have grown from 4 to 25 s. So one such packet ends the longer wait.
- A hello with no offer would hold one of `max_flows` six times as long, and no limit on sources applies before the offer. So slow handshakes get an eighth of the flows, and a flood of them costs only slow users their service.

**Cost.** Bugs [13](../open/0013-late-owner-and-held-watch.md), [14](../open/0014-open-claim.md) and [407](../open/0407-watch-at-a-cut-off-tap.md) need a fault while a flow is watched. Slow users' flows are watched for longer, and so meet them more often; no other flow is. That missed [bug 510](0510-a-held-watch-waited-for-slow-handshakes.md).
A watch with no gate whose relay has died is held for 10 s, or for 26 s while a tap is away too, where it was held for 5. The model has no clock, and its assumption that no watch ends before the time for claims still holds: `durations.hpp` asserts it.

A tap of 0.4.0 asks about every watch after 5 s, which ends it. So slow users are served once all taps of their group are upgraded.

**Left.** A tap must still have the SYN when the hello comes, and its cache holds about 6 s of a full link's handshakes. If a black hole drops the first segment of a hello and not the second, the tap must still have that too: it keeps the last 128 such segments for each checker.

**A user who is over a second away** repeats every SYN, so none of its flows gave the route a round trip, and a relay that had seen nobody else refused them all as `unknown_distance`.
Such a flow now gives the hello's trip, if the decoy's kernel acknowledged just that segment with a bare ACK. An ACK that rides on the server's flight may have waited for the server, and does not count.

**Tests.** `SlowHandshake*` in `relay_test` and `tap_test`.
