# The fault model's clauses in full

Subject: Faults and overload

These are the exact conditions and reasons of the clauses in [fault-model.md](../../docs/design/fault-model.md). Those marked † excuse nothing in a judge.

## Where the decoy may be heard

| Clause | When | Why |
|---|---|---|
| `untapped-route` | A route moves a live flow onto a link with no tap, or with a bypassed one. Or the flow began before the carrier took a link back from a warden, and crosses that link before its tap is recalled. | Nothing of ours is in the way. |
| `all-forgot` † | A tap loses its [record](../../docs/reference/formats.md) along with its memory, and no other tap can tell it of its flows. Either every relay has restarted too, and no tap of the group has kept its record; or the flow's decoy has just been unlisted. | The tap then has exactly what a new one has, and the nodes what they have at a first start. |
| `removed-site` † | A relay and all taps of its route group are removed without hearing of it, and go on. A route then moves from them onto a tap that has been given their clients. | They cannot tell that from the death of the other sites, nor the others from theirs. |
| `forged-syn` † | A SYN on an owned flow's ports crosses a tap that lacks the owner's notice, is catching up, or has not heard the owner for 0.5 s. The decoy accepts it. | To that tap it is a new connection's SYN, which may not be held back for long. |
| `stopped-clock` † | A tap that may be left out is paused together with its clock, and a decoy's packet then reaches it before any shard's ping. | It wakes with a lease that has run out, and nothing on its machine shows that. |
| `same-numbers` † | A route moves a flow onto a tap that was left out of it, and that has noted another connection on the same ports with the very same sequence number, or a near one in the last 17 s. | A tap knows connections only by those. Linux keeps a later connection's numbers far enough apart, but for a coincidence after a fast transfer or a wrap. |
| `outlived-entry` † | A client speaks again after its flow's entry has expired, and draws the decoy's RST, if the tap cannot know its socket: the entry has lost its place in the table, or the client's last segments did not cross this tap since it started. Or a decoy that missed every reset does, and even the flow's remnant has gone. Or the tap has started empty, and no other had the flow's entry: a live one, or an expired one under 20 minutes old. | Nothing confirms a reset, and a table is finite. Linux's initial sequence numbers wrap at 275 s, so by those alone a tap would take a new connection for the old one. |

## Where a refracted flow dies

A dead flow ends as a connection to a rebooted server does. Nothing is sent unasked. Each segment of the client draws one RST at its
acknowledgement number, with no ACK flag, with the decoy's TTL, and no sooner than the decoy could answer. Its streams go on over other flows.

The first two clauses are choices. A live owner knows what it last sent, and could go on. But it cannot know whether a successor has spoken meanwhile, and the
[repairs for that](dead-flows.md) sent packets that no decoy sends. The price is that ordinary flows outlive such a fault and refracted ones do not.

| Clause | When | Why |
|---|---|---|
| `gate-wiped` | The flow's gate loses its memory. | Only the gate knew who may speak. |
| `cut-off` | The flow's owner gets no answer from its gate for 2 s, and the client tries again or leaves before the gate is back. Other flows only stall for as long. | Neither can tell that from the other's death, and the client must get an answer some time. |
| `gate-unreachable` | The gate's link has no carrier for 2 s, counted from the start of a cut that leads into that, and the client tries again or leaves before it is back. Or the gate is removed from the fleet, or the way back comes to cross a second tap after it. | Only the gate may speak, and the client no longer hears it. |
| `no-successor` | The owner is gone, and its gate has had neither it nor a successor for 3.6 s: no relay has room, or the gate's daemon is away, or the gate is cut off or has just been. Or a tap that hears other relays has heard of neither for 4.2 s. | Nobody is left to speak, and the client must get an answer some time. |
| `successor-aborted` | A successor lacks bytes that the client has lost, or the profile. It sends the RST with ACK of a server that aborts. | Other bytes for the same sequence numbers would give the flow away. |
| `no-answer` | A dead flow's segment gets no RST while its tap is not ready, reaches no relay or sends it to one that has just failed, or for up to 7 s after the first such segment. | A tap cannot hold a packet back, so only a relay can answer at the decoy's time. The 7 s are a choice: 2 s in which an owner waits for its gate, and may itself die, and under 5 s in which a successor may come. |

## Where packets are lost or late

| Clause | When | Why |
|---|---|---|
| `dark-link` | A tap without power takes its link down. Until it has [caught up](../../docs/design/handoff.md), it also drops what listed decoys send on connections that it has not seen begin: for 270 s if nobody can tell it of every flow. Such a flow loses packets, and may time out. The client's packets pass, so a silenced decoy may get a record that it cannot open. | So would a router. An old connection may be a refracted one. |
| `fence` | A route moves onto a tap that has [lost its lease](../../docs/operate/silent-taps.md). An ordinary or refused connection to a listed decoy stalls, which the simulator counts as a break of P3 or P4. A refracted one is not heard by its relay, as on a dark link. | The tap cannot tell it from a flow that was taken over without it. |
| `lost-datagram` | The backplane loses every copy of a packet of an owned flow. It looks like a loss between tap and decoy, but is never a gap at the handoff. | The packet exists only on the backplane. |
| `held-watch` † | A tagged flow that stayed plain loses its decoy's packets at a tap that cannot yet learn that no claim won, because that tap or one that may know is away, or because its gate has lost its memory, and so has its relay or a second tap. It may time out. | To guess would trade P1 for P4. |
| `open-claim` | The gate is cut off after it has granted a claim, and before any tap has heard the winner use it. The client hears nothing until the gate is back, however long that takes. If it is over 2 s, the flow is then played out as by a successor. A gate that is its clients' only tap lets the flow go on as plain after 1 s. | To the other nodes this looks like a claim that never arrived, whose flow is plain: a reset would break P4. To the gate it looks like a grant that the other taps know of: to pass the decoy would break P1. The [model](../../docs/design/verification.md) fails with either. A gate that still hears takes the winner's notice, or its repeated claim. |
| `no-second-tap` † | A relay is lost before it has used its grant, and then no successor comes, or none that hears a tap besides the gate. The client hears nothing until one does, not even a reset. | If the gate alone knew that the client had been answered, and were wiped, the other taps would pass the decoy. The model fails so. |
| `late-owner` † | A relay has heard that its claim won, and the gate is wiped before any of its packets has passed. The flow then dies. | Only the gate knew that none had. The model fails if the relay lets the flow go on as plain. |
| `reused-ports` | A new connection's SYN on the ports of a flow that is still owned is answered as the old socket would. Once that flow is over, at most two SYNs or 3 s are lost. | The censor can forge a SYN, so one alone must end nothing. |
| `lossy-path` | A link outside the station loses a RST, the client's challenge to it, or every try. | A real decoy's client would wait too. |
| `censored` | The censor freezes, resets or alters the flow. | It could do so to any flow. |
| `client-lost` | The user's client is stopped or killed. Its streams end with an error at both ends. | The programs' sockets were there. |
| `relay-lost` | A relay's process or machine is gone, or out of reach for over 3 s. Its streams end with an error at both ends. | Their sockets to the destinations were there. |
