# What the model assumes, and what the simulator's judges demand

Subject: Testing

[verification.md](../../docs/design/verification.md) says how to run both. This is their fine print as of 0.5.0, against which a changed judge can be compared.

## The model's assumptions

`model/rules.pml` has 43 switches, at least one for each rule but F in [handoff.md](../../docs/design/handoff.md), and leaving out any one must fail the search.
The model has no clock, so it assumes what the leases are chosen to give:

- No watch ends before the time for claims has. Rule 12's switch drops this assumption.
- A closed entry outlasts the requests in flight, and two tries of a decoy that is still alive.
- A successor hears every tap that has closed the flow before it speaks, and a gate knows when another tap may have ended an orphan.
- A closed entry outlasts one try of a client that missed the end.
- A relay knows when each tap stored a watch to within 40 ms ([bug 1380](../bugs/fixed/1380-watch-behind-a-wipe.md)).
- A wiped tap passes nothing until it has caught up. A real one passes connections that it has seen begin, and takes part in their handoffs.

A flow is held to P1 from its grant. It is plain again only if the gate is wiped, or as a lone tap takes the grant back, before any tap has acted on a notice or packet of an owner's.
A notice that comes later may then have the flow reset (`late-owner`).

It also assumes that a wiped tap can tell a relay that has restarted, which the clause `all-forgot` excepts. Rule 6 is only a flag there.

## The simulator's faults and verdicts

| | |
|---|---|
| Links and backplane | Half of them lose up to 2% of packets, hold as many back, and double half as many. |
| Routes | Symmetric, split, one-way, untapped, and through two taps in series. Some decoys are nearer than the relays. |
| Relay faults | Kill, pause, and cut one way or both, for up to 3 s |
| Tap faults | The same, a wipe, and a power loss, cut or loss of carrier of 3 to 12 s. A cut between one tap and one relay, of up to 12 s. Routes leave a link with no carrier half the time. |
| The fleet file | A tap observes, or is given other clients, and is put back. Nodes reload up to 2 s apart. |
| With `--leases` | Also a tap that is 250 ms slow, and a relay that stops with its clock. Taps leave and join the group by `refractctl`'s steps, during other faults too. Only every fourth seed has routes in series. A run fails if a tap has its lease while a relay could leave it out, or has neither an entry nor a fence at a handoff. |
| Others | Route changes. A censor that freezes a flow, resets it, or alters its Finished. |
| Timing | 2.5 faults a second. Half wait for a drawn step of a handoff. Long faults, cut pairs and changes of the fleet come one at a time; one that is skipped for that is still counted. So `bench sim` also runs without the last two and losses of carrier. |
| Ports | Half of all connections take the ports of one that has just ended. |

| Promise | A run fails if |
|---|---|
| P1 | The decoy is heard after the handoff, a relay is heard at an old epoch, or two senders give different bytes for one sequence number. |
| P2 | A stream's bytes are lost, repeated or reordered, a cut stream ends cleanly, a stream fails though no relay that had it did, or is dialled twice with no fault. A refracted flow stalls or ends in silence with no cause, has a record refused, is aborted with no fault, or is answered as by a rebooted server though no clause lets it die. A segment reaches a ready, connected tap over 7 s after the first that drew nothing there, and draws nothing though no datagram of the flow is lost. |
| P3 | A tap does not pass an untagged packet on unchanged, or an ordinary visit gets no page. A tap is not ready after 60 s beside a ready one of its group, or after 300 s; a run goes on until that is known. |
| P4 | A tap speaks on a flow that is not taken over, an altered one is taken over, or the decoy gets bytes that are not for it. |

A grant that no tap heard used before its gate lost its memory, or as a lone tap took it back, is judged as a plain flow. Every other is held to P1 from the moment of the grant.

*Flaws* fail a run too. With `--lone`, where each fault waits until 3 s after the last has ended, they are counted as violations.

| Flaw | |
|---|---|
| No decoy sends this | The [lab's tests](../../docs/design/promises.md), at the last tap, but for windows. Each decoy has its own TTL, and its own packets are held to the tests too. |
| A gap | The relay's first packet starts past the decoy's last byte. |
| A client waits after a successor's abort | Its challenge drew no reset. With `--lone` it is a stall with no cause. |
| A refused flow gets no page | Or its client leaves it after 25 s of silence. The judge says if a [held watch](../../docs/design/fault-model.md) was why. |

## Sweeps

A step is the arrival of a packet at a tap, or of a message at a node: each one from the SYN to the client's answer to the relay, and after that the first of each kind. Only a single loss tells the packets of a burst apart.
A run has one user, two relays and no other loss.

| Names | Routes | Faults |
|---|---|---|
| `split_*` | Up by `tap0`, back by `tap1`, and a third tap | The step's own loss, the censor's freeze and reset, and each fault of the relay and of those two taps |
| `lone_*` | One tap | Each fault of that tap, and the relay's death |
| `pair_*` | Two taps, which swap directions | That alone, and with a wipe, a cut or the relay's death |

A `brief` fault lasts 150 ms, a `long` one 6 s and an `endless` one 35 s. Four sweeps can fail, on bugs 13, 14, 336 and 407. `sweep_test` expects each bug only there, and only with its evidence.

## What is counted apart

Each count has the name of its clause in the [fault model](../../docs/design/fault-model.md). Streams are judged in every case. The clauses `all-forgot`, `outlived-entry`, `late-owner` and `held-watch` excuse nothing here.

| Clause | Evidence required |
|---|---|
| `gate-wiped`, `cut-off` | The flow had spoken within 10 s before its gate lost its memory, or before cuts parted its owner from its gate for 2 s. Two cuts add up if the owner was paused between them. It did not speak again later than 1 s after. |
| `no-successor` | Likewise, before 3.5 s in a row in which its gate was unable to offer it and its owner was dead, paused or cut off. A gate is unable while its daemon is away, and during a cut and for 1 s after. Or its owner was parted for 4.2 s from another tap, which its client had crossed. |
| `gate-unreachable` | Likewise, before its gate's link lost its carrier, and that has lasted for 2 s, with any cut that led into it. It excuses no stall, unless the gate was wiped while the owner still had the flow. |
| `no-answer` | A flow that every node had lost stalled within 25 s of meeting a tap that was not ready. |
| `open-claim` | A segment drew nothing while no tap had had a notice or packet of the winner's, and the gate was cut off, then or in the second before. |
| `dark-link` | A plain flow met a link that was down, or a tap that held its packet back while it caught up: if untagged, only a decoy's packet whose SYN-ACK that tap had not seen. No tap in doubt held it afterwards. A silenced decoy got the very bytes that crossed such a tap. A refracted one stalled within 25 s of meeting it, or ended in silence after meeting it for over 20 s. If its gate has lost its link too, the client must have been *in the dark*: a try met such a link within 10 s of the flow's last packet, and every try that came by a working link, from the one before that on, was followed within 1 s by a loss on the backplane or the way to the client. A flow that is in the dark when a fault begins may die of it, though it last spoke over 10 s before. |
| `lossy-path` | A packet of the flow was lost since its first reset. Or an outage of 2 s made TCP back off, and lossy links then dropped as many packets as the client made tries. The flow then stalled, or timed out. |
| `reused-ports` | The SYN met a flow that is still owned, or lost only two tries or 3 s, and the connection got its page. An old relay's packets lie outside the new connection's sequence numbers. |
| `censored` | The censor froze, reset or altered the flow. |

One more count breaks no promise: a silenced decoy may get a record that it cannot open, if those very bytes crossed a tap that had yet to take the owner notice.

`sim_test` plants four bugs between the cores. `./run bench rules` goes further: it takes one safeguard at a time out of the real sources,
compiles that file, and counts the runs until the simulator objects. Rules 1 and 11 are left to the model.

## The last campaigns of 0.4.0

**Safeguards taken out of the code** (`./run bench rules --seed 1`, on 0.2.0). All 12 are caught, ten within three runs and the others in the seventh and ninth.

**Faults. `./run bench sim --seed 608956 --minutes 2 --jobs 20` fails, on 31 flows in 2,388,871 handoffs** (commit a commit shortly before 25a89be, a 32-core AMD EPYC VM). The decoy was never heard, no handoff left a gap,
and no stream had a wrong byte, hung or failed without cause. A seed replays only on the code that it ran on. [Earlier campaigns](simulator.md#the-campaigns-of-version-030) are in the journal.

| | All faults, lone | Overlapping | 13 kinds, lone | Overlapping |
|---|---|---|---|---|
| Handoffs | 666,879 | 486,482 | 756,821 | 478,689 |
| Flows that died: `gate-wiped`; `cut-off` | 3,505; 697 | 13,139; 2,437 | 5,083; 1,087 | 13,579; 4,439 |
| ... `gate-unreachable`; `no-successor` | 998; 77 | 2,224; 56 | 0; 0 | 0; 0 |
| **A refused flow got no page** | 0 | 4 | [1](../bugs/open/0336-old-socket-behind-a-cut-tap.md) | 14 |
| **A successor gave a flow up early** | 0 | [9](../bugs/fixed/0404-successor-gives-up-early.md) | 0 | 0 |
| **A client waited after a successor's abort** | 0 | 1 | 0 | 2 |

The 18 refused flows under overlapping faults were not traced. Those looked at in the campaign before were `held-watch`. In the one wait that was traced (seed 608956000371, flow 14), the successor ended the flow while its gate had no link.

With one tap, 11 of 43,150 handoffs met `late-owner` ([journal](../bugs/open/0003-wiped-tap-did-not-wait.md)).

Where routes stay on a link with no carrier (`--faults unplug-tap,reroute --runs 250`), the decoy was heard on none of 94,543 handoffs.
That campaign can still fail: where outages follow each other, a flow stalls if its client's one try by a working link is answered into the gate's dead one ([journal](../bugs/fixed/0246-outages-in-a-row.md)).
