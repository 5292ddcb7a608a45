# Bug 191: a gate's link that fails unseen leaves its flows silent (narrowed)

**Found by** an independent tester (a model) that tested taps and relays under load and faults. It is what [bug 81](../fixed/0081-gate-without-link.md) left.

**How it showed.** A gate's way to the clients failed, and the routes moved to another tap. The clients' segments then drew nothing for over 25 s, while ordinary flows went on.

| The failure | Refracted flows that were silent |
|---|---|
| One hop beyond the tap, whose ports keep their carrier | 15 of 18, and 8 of 10 |
| A pulled cable, while the tap's daemon is killed | 19 of 20 |
| A pulled cable, with the daemon running | 0 of 16 |

No stream was lost in the two runs where the tester looked. By reading, tagged flows that are still in their handshake stall too, as in [bug 380](../fixed/0380-watch-behind-a-dead-link.md).

**Cause.** The owner learns of a lost link only from the pong, and the pong only from the daemon's look at the carrier. So the owner goes on speaking through the gate, and reassures the client's new tap at each try.

**Why it is hard.** The owner sees only that its packets go unacknowledged and that the client tries again. A censor who holds back a flow's packets for a few seconds shows it the same, and a reset would then name the user.
The sign must come from the gate, and concern the link and not a flow.

**A fix that was undone** (f61bb73). Each pong said if no TCP segment had crossed the link for a second. A shard took such a link for failed if none of its flows there had had new bytes acknowledged since,
two had each repeated a segment for a second, and one of those clients had since been answered through another gate. On a link with nothing else, 0 of 12 and 0 of 16 flows were then silent. Another tester (a model) found two faults:

- One TCP segment every 3 s, such as a routing protocol's keepalive, left 9 of 9 flows silent again. So would any traffic that the failure spares, and a carrier's link will mostly have some.
- It reset sound flows after an outage, which was [bug 313](../fixed/0313-resets-after-an-outage.md).

To count only segments of listed decoys, or only SYN-ACKs, would mend the first, but a censor could then make a link look idle, and have its users' flows reset.

**A fix that was undone (7ff67dec), for routers that run BFD across the tap.** They send it whether or not a route uses the link. The data path notes each BFD packet from the client's side, and when the next must have come: after 3 s, or the session's own time if that is longer.
From then on each pong says that the link is down, and the rest is bug 81's fix. It needs no daemon and no setting. It sees a pulled cable, and any failure between the tap and the clients' router.

A wrong alarm would reset sound flows, so the tap forgets the session if it is ended in order, or if a listed decoy's handshake crosses the link after the time is up. A packet that has passed a router counts for nothing.

One BFD packet could then have a sound tap's users reset ([bug 1601](../fixed/1601-one-bfd-packet-resets-users.md)).

**What is left.** Silence proves nothing: a link may carry only the way back, or the routes may have left a sound one, through which flows go on.
The gate and the owner then have the same input as if a censor held the flow's packets. Only probes to a host on the clients' side could tell, and a tap sends nothing of its own on its link.

**A warden's word does not settle it.** Its hook says `down` whenever a link's sessions are down, and the router at the other end can bring that about while frames still pass. The hook's tests do just that, with `disable`.
To reset a gate's flows on that word would be bug 1601 again, for whoever holds that router. The briefing also has no field for it. It was not built.

**Test.** `AbsentGate.*` for the owner's side. `Handed.AClientIsResetByItsNewTapWhenItsGatesLinkFailsUnseen` is expected to fail.
