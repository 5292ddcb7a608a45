# Bug 191: a gate's link that fails unseen leaves its flows silent (partly open)

**Found by** an independent tester (a model) that tested taps and relays under load and faults. It is what [bug 81](bug-081-gate-without-link.md) left.

**How it showed.** A gate's way to the clients failed, and the routes moved to another tap. The clients' segments then drew nothing for over 25 s, while ordinary flows went on.

| The failure | Refracted flows that were silent |
|---|---|
| One hop beyond the tap, whose ports keep their carrier | 15 of 18, and 8 of 10 |
| A pulled cable, while the tap's daemon is killed | 19 of 20 |
| A pulled cable, with the daemon running | 0 of 16 |

No stream was lost in the two runs where the tester looked.

**Cause.** The owner learns of a lost link only from the pong, and the pong only from the daemon's look at the carrier. So the owner goes on speaking through the gate, and reassures the client's new tap at each try.

**Fix.** The owner sees only that its packets go unacknowledged and that the client tries again. A censor who holds back a flow's packets shows it the same, and a reset would then name the user.
So the sign begins at the gate: its data path notes whether any TCP segment crosses the link, and each pong says if none has for a second. That needs no daemon, and no censor can bring it about on a link that others use.
An idle link may be sound, so a shard takes it for failed only with three more signs. The rest is bug 81's fix.

| Sign | Without it |
|---|---|
| Since the link fell idle, none of the shard's flows at that gate has had new bytes acknowledged | The last flows on a sound link that the routes have left could be picked off |
| The clients of two flows have each repeated a segment for a second | One flow's losses would do |
| One of them has since been answered by the same decoy through another gate | A quiet station's flows, or all flows after an outage, would be reset |

The tester's script then had 0 of 12 silent flows for a failure beyond the tap, and 0 of 16 for a pulled cable with no daemon.

Options that lost:

- To watch for BFD or LACP frames. Not every link has them, so it needs a setting, and it sees nothing beyond the next router.
- To count only SYN-ACKs, which the data path already times. A censor who blocked new connections for a few seconds could then have every user's flows reset.
- To ask whether the client's tap has changed. With split routes only the way back moves.

**Cost.** The data path reads one more flag for each segment. Flows end 3 to 10 s after the failure, with a reset, as in bug 81. Taps of 0.3.0 never say that a link is idle, and its relays ignore the field.
A censor who holds back all of a shard's flows at a gate, from the moment that its link carries nothing else and a route has left it, draws resets. That is the failure itself, as far as any node can see.

**Open.** Flows stay silent if there is only one at that shard and gate, if the link fails after it has been idle and sound, or if their clients open nothing new to those decoys. The first two are just what a censor can stage, so no rule on these signs can cover them.

**Tests.** `tests/relay/idle_link_test.cpp`, whose last test is expected to fail, and `ChangingLink.APongSaysThatTheLinkIsIdle*`.
