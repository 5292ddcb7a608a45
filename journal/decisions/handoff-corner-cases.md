# The handoff's corner cases

Subject: Tags and the handoff

These are the details behind [docs/design/handoff.md](../../docs/design/handoff.md), as of version 0.5.0: corner cases, tuning constants and the reasons for small rules.

## States

A relay's flow is in one of the states of `relay::Flow`, each with its own deadline.

```mermaid
stateDiagram-v2
  [*] --> Following: a tag
  Following --> Claiming: the offer, and rules 1 to 7
  Claiming --> Following: a packet passed first
  Following --> Released: refused, or no offer in time
  Claiming --> Released: refused
  Claiming --> Speaking: won
  Claiming --> Asking: won, 2 s late
  [*] --> Adopting: an orphan
  Adopting --> Asking: won
  Asking --> Speaking: every live tap has answered
  Asking --> [*]: no second tap has, for 120 s
  Asking --> Released: won too late, a tap has closed it, or no will
  Speaking --> TimeWait: closed
  TimeWait --> Released: 10 s
  Speaking --> Released: its gate is lost, or a tap has closed it
  Claiming --> [*]: the gate was wiped
  Adopting --> [*]: refused, or the gate was wiped
  Speaking --> [*]: a successor has it
  Released --> [*]: every tap knows
```

If the client may not know of the end, `Released` lasts 120 s, and until the flow is 270 s old, so that a tap which is wiped meanwhile is told. A tap's entry only ever moves down this table.

| Phase | The decoy's packets | The client's packets |
|---|---|---|
| Watched | Pass at the gate, which counts them. Any other tap sends them there. | Pass, and are copied to the relay |
| Released | Pass | Pass |
| Owned | Silenced | Go to the owner |
| Closed | Silenced | Go to the owner, or to any relay if that is gone or has stalled for about 150 ms. A new connection's pass. |

## Rules

| | Rule | Otherwise |
|---|---|---|
| 1 | Every tap of the route group stored the watch before the client's Finished passed, or a first try of it could have, and within 160 ms of the first. Silence is no answer: while a tap is silent, its group's flows stay plain, unless it is [left out](../../docs/operate/silent-taps.md). A tap refuses the watch if the relay has another *roster*: a digest of the taps that it counts on, with their addresses, clients and leases. It covers the taps that share clients with this one, directly or through others. It also refuses a decoy that it does not list. | A route change lets the decoy through a tap that knows nothing. |
| 2 | Exactly one tap saw the SYN-ACK. It is the gate. A tap that has started since the SYN cannot tell, and refuses. | No tap, or two, decide who is heard. |
| 3 | Any other tap sends the decoy's packets to the gate, by way of the relay. If that has died, any other passes them to every tap. | The gate's count misses a packet. |

| | Rule | Code |
|---|---|---|
| A | **Without the flow's state, only answer.** A relay with no TCP for a flow sends `Release`, and nothing to the client. A closed entry sends each of the client's segments to a relay, which answers through the same tap (or [the gate](tap-corner-cases.md#link-state), under MPLS) with one RST: at the segment's acknowledgement number, with the decoy's TTL, one decoy round trip later. That relay first shows the segment to the other taps, so the gate passes nothing of the owner's after that. | `relay/speaking/stragglers` |
| B | **A flow dies with its gate.** The owner releases it when the gate has restarted or has left the fleet. A gate that has had no link or answered no ping for 2 s is [away](#when-a-tap-is-away), and may come back. A tap that is named gate of a flow that it never granted makes a closed entry, and says so. A successor never speaks for a flow that may have died [meanwhile](#when-a-relay-dies). | `relay/taps/catch_up`, `tap/path/gate`, `tap/orphans` |
| C | **A grant is tentative until the gate hears that it was used.** Until then the gate drops the decoy's packets but does not reset it, answers no inquiry, and copies the entry as a watch. A relay whose claim is open when the gate restarts forgets the flow, and must not release it, since a successor may have spoken. It disowns it, and the taps *inquire*: any owned or closed entry wins, and otherwise the flow is plain. Without that word of the relay's, a wiped tap's ignorance ends no watch; nor does that of two, since the second may have heard a successor. So the gate is never [alone in knowing better](#an-unused-grant). A gate that is its clients' only tap takes an unused grant back, for good, when it has heard no relay for 1 s. | `tap/inquiries`, `tap/orphans` |
| D | **Copies only silence.** A tap that was away is told by the relays, and by the other taps if a flow's relay is gone. Phase and epoch only rise, and only the gate that granted a flow offers it to successors, so a stale copy never speaks. | `tap/copies`, `relay/taps/catch_up` |
| E | **A tap is ready only when it knows every live flow** that could cross it. See [below](#when-a-tap-is-ready). | `tap/roll_call`, `relay/taps/tenure` |
| F | **[Slow is not dead](relay-corner-cases.md#slow-is-not-dead).** | `tap/liveness` |

`src/wire/backplane/durations.hpp` has every duration, and asserts the orders among them that these rules need.

## Slow handshakes

The hello must pass the tap within 10 s of the last SYN, and the offer within 4 s of the hello. Behind a full queue or an MTU black hole that is too short, so a relay
then waits on, until 25 s after the SYN, while all of this holds:

- The decoy has answered or acknowledged the hello, neither end has closed, and no request has passed without the offer.
- All of the decoy's packets cross the gate. A watch holds up only those that cross another tap, so a longer one delays nothing.
- When the 4 s end, such handshakes have under an eighth of the shard's `max_flows`, and the decoy has at most 80% of its own.

The tap must still [have the SYN](tap-corner-cases.md#memory-and-limits) when the hello comes.

## Keeping the decoy's time

A packet must pass the gate when the decoy's would have: the time at which its cause passed the up tap, plus the round
trip from the taps to the decoy. Three running measurements give that.

| Measured | From | Kept as |
|---|---|---|
| Each tap's clock offset | The quickest ping each way, of the last 0.5 to 1 s | The last value, moved only as far as those pings demand, so a queue in one direction does not shift it |
| Round trip for each decoy, up tap and gate | SYN to SYN-ACK of every offered flow, less 20 µs for cold caches, unless its hello was acknowledged much sooner. The SYN-ACK must echo that SYN's timestamp. Without timestamps, the hello's trip or another flow's must be at most 0.6 ms longer. If a SYN or SYN-ACK was repeated, the hello's trip to a bare ACK counts instead | Median of 255, or of 1,020 over all routes that agree. Eight strays in a row start a new path |
| Each decoy's jitter | How far the quicker half of the round trips lies below their median, which no stall changes | Of the last 1,020, played as an even draw each way |
| From a packet being due to its passing the gate | A ping sent in front of real packets, every 30 ms | Median of 63 |

An error in the offset cancels, because the same offset is in the round trip and in the delay to the gate. The client's
bytes go to the destination at once; only the answers wait.

## When a relay dies

The gate keeps each owned flow's last headers and its will. After 60 ms of silence from the owner, or when the owner comes
back with a new boot number, the gate's daemon offers the flow to another shard, which claims the next epoch.

The flow may have died meanwhile, and its client have been reset. So the winner stays mute until every live tap has answered its owner notice, for 160 ms at most. It only
releases the flow if a tap has closed it, if the last packet was an abort, or if the gate says that it has had no owner for 3.6 s.

The successor draws the same visit from the will's seed and finds its place from the sequence numbers. It completes a
half-sent record, plays the rest with filler, and closes as the decoy does. It keeps the last packet's flow label, and makes up for at most 150 ms of silence. The up tap tells it how far the client has come,
and when, so it acknowledges what was diverted to the dead relay before the client has to resend. It also hears of the client's FIN or RST, and counts
the 60 s of silence from the flow's last packet, so no run of successions keeps a closed flow alive.

Bytes that the client lost must be sent again unchanged. So the gate keeps the packets that it emits in an *archive*, a ring of a quarter of
`max_flows` packets, and the successor recalls those that it needs. It resets the connection instead,
as the decoy does when it aborts, if

- the client lacks bytes that the archive has overwritten, or that never reached the gate,
- fewer than 8 bytes of a half-sent record are left, or
- it has no profile with the will's id. For a second the gate's offers show the will, and such a relay leaves the flow to another.

If the client challenges that reset, it gets rule A's answer.

A relay that was only paused finds its flows taken, and the gate drops whatever it sends under the old epoch. Its tunnels and
their streams go on over new flows. Once a tap has heard other relays for 3.3 s, and neither it nor another tap has heard this one, it gives the relay's tagged flows
to another, even a full one, whose greeting tells each client that its tunnel is gone. It does so at once for a relay that is not listed. A gap in which the tap hears no relay does not count,
and is followed by at least as long a wait, up to 3.3 s.

### An unused grant

Once the gate is wiped, the other taps believe a first relay that disowns the flow. Four rules keep that word true:

- A successor's owner notice is no use of the grant to the gate itself.
- A successor that is offered an unused grant neither speaks nor releases the flow until a second tap has answered that notice, or a tap has closed the flow. With one tap it need not wait.
- The gate has no client of such a grant reset, however long its relay has been gone.
- A relay that has won, and is deposed before a second tap has answered it, does not disown the flow until that is 270 s old.

## When a tap is away

A dead flow can only answer, so to end one whose client merely waits for bytes would leave that client in silence.

| | The owner |
|---|---|
| The gate is away, and a tap reports that the client tries again or leaves | Releases the flow, and gives that try rule A's answer. |
| The gate is away, and the client asks for nothing | Keeps the flow. The gate's epoch still decides who is heard. |
| The gate is back | Sends its lost bytes again within 2 s, however far its timer has backed off. |
| The gate's link has failed before any of the owner's bytes were acknowledged | Sends nothing beyond its first bytes until those are acknowledged or have left again, so the handoff shows no gap. So does a successor that finds the link down, or sees it fail. Once the link is back, and their timer has run out before, it answers the client's next try with them. |
| The gate is silent or has no link, and a successor lacks bytes | Waits, since its abort would be lost. |
| The client's tap is back | Recalls the client's last try, which a tap keeps in its archive when it has not heard the owner for 0.5 s. The acknowledgement ends the client's backoff. |

## When nobody serves a flow

No tap relies on hearing that a flow has ended (`src/tap/path/client_side.hpp`). Each notes when an owned flow lost its relay, and every copy of the entry
carries that time, so a flow dies at all taps at once, whichever its client crosses. Only a tap that hears relays, and that they hear, starts that time or acts on it.
After a gap it first waits 240 ms for their notices, or 0.94 s if the gap was as long. When the client retransmits, closes, is new to this tap or opens a new connection,
the tap marks the diverted packet *in doubt*. The owner answers with Own within 100 ms. A relay that does not have the flow answers Disowned, and is then as good as gone.

| The tap sees | It does |
|---|---|
| A new SYN, after 0.5 s of doubt or of the owner's silence | Closes the entry and lets the SYN through |
| Any other segment, when the flow has had no relay for 4.2 s, if the tap hears relays and has no [unused grant](#an-unused-grant) for it | Closes the entry |
| A segment of a closed flow | Has a relay answer it, and keeps the entry for 130 s more |
| A segment up to 64 MiB beyond the client's last one here, which is over a second old and was no RST | Takes the client for new to this tap: it may have uploaded by another link |
| A segment with another connection's numbers: both are over 4 MiB from the handoff's, and not near the client's last | Forwards it. The owner gets a copy, since it may be a probe |
| A closed flow's ports, with a client's number over 64 KiB beyond its FIN, as when Linux takes them out of TIME-WAIT | Forwards it, either way |
| A decoy's segment that acknowledges over 128 KiB | Takes it for the old socket's if the decoy's own number fits too: up to 576 KiB, and at the gate up to 512 KiB beyond the owner's acknowledgement. That socket hears an upload through a tap that lacks the owner's notice |
| A client's segment after the entry has expired, as when its computer wakes | Brings the entry back as a closed one, if both numbers follow the client's last here and it echoes a timestamp at most 10 s later |
| A SYN-ACK for another connection | Forwards it. It may be forged, so the old socket stays silenced. |
| A notice for another connection on the same ports | Keeps the younger. But a watch never displaces an owned flow, and at a ready tap only a watch displaces a flow that it has watched or caught up on |

A tap refuses a flow that it has seen close, or on whose ports it has seen a later connection, even once those entries have expired.

A way back through two taps in series stays plain, by rule 2: the downstream tap would silence the upstream one's relay. It does so when a live flow's route moves there, and its RST ends the owner's TCP. A client that goes on for a second after that gets rule A's answer.

A gate that has lost sight of over three quarters of the shards, and hears none of the rest for 45 ms, is itself the one that is away. It offers no orphans for a second after that.

## When a tap is ready

A tap catches up when it starts empty, when its `clients` change, and when it has its [lease](../../docs/operate/silent-taps.md) back. It listens for 240 ms from when it first hears a peer, and waits until each one that it hears has told it its flows. A tap also tells it the expired entries of flows that were taken over in the last 270 s, since their decoys may still be trying. Those arrive as expired ones. The taps together
have about 512 entries on their way to it at a time. A peer's word counts only if it has the same roster. Then it is ready as soon as one of these holds:

| | Why that is enough |
|---|---|
| A *witness* has told it: a ready tap that can carry all of its clients | By rule 1 the witness has stored every such flow. |
| Every shard that runs has told it, and every tap that shares clients with it, and no shard has restarted or left a tap out in the last 270 s | Nobody else can know of a flow. To unlist a relay counts as a restart, by the tap's own record and by the word of the other relays. A first start counts as no restart. |
| Over half of the group's taps, itself counted, lack at most the flows that they were left out of, and have told it. Half will do if it has only lost its lease | No flow leaves out half of the taps. |
| It has only lost its lease, and every shard has told it, and none has restarted or left it out in the last 270 s | It has missed nothing. |
| 270 s have passed since it heard all the shards, or all those taps | No flow was claimed without it since, and an owner ends a flow of over 140 s whose renewal a tap has missed. |

It is a *first start* if the tap has no [record](../../docs/reference/formats.md) of an earlier run, and no shard and no tap that shares its clients knows of service for them. Route groups that share no clients start apart.

Until it is ready, a tap that started empty drops what the decoys in its fleet file or its record send, except on connections whose SYN-ACK it has seen and on flows for which it has an entry. So new connections work, and are taken over.
Ports that are down stay down, for 30 s at most if a node is missing, and for good if it hears nobody. A tap that has only been given other clients holds nothing back.

A tap that is added to a running station is in no running node's roster until that node has heard it. A node that starts cannot tell it from a tap that is cut off, and counts on it.
So until its first start, a relay that restarts takes over nothing for the taps that share clients with it, and one of those taps that reboots stops their handoffs. Other taps go on.

Peers forget a tap's old id at once, so a tap that is given a new one stops being ready, and holds back like one that started empty. Relays keep to a tap's old port until it answers at the new one. They leave an old address at once, since another machine may answer there.

## One failure, worked through

A client is downloading. Its packets cross tap U, the decoy's crossed gate G, and relay R owns the flow. R's machine and G lose power together.

| Time | What happens | Rule |
|---|---|---|
| 0 | The client hears nothing more. G's link is down. U still has the owned entry, so the client's packets do not reach the decoy. | 9 |
| 1 s | The carrier moves the way back to U. If the decoy still has its socket, its next try is silenced there and draws a RST. Nobody offers the flow to a successor: only G could. | 8, D |
| 2 s | The client sends a request, and then sends it again. U sends that to R, and nobody answers. | |
| 6 s | The flow has had no relay for over 4.2 s. At the client's next try U closes the entry, and sends the segment to another relay with the decoy's TTL and distance. | A |
| 6 s and one round trip to the decoy | That relay's RST passes U. The client has seen a server crash and come back. A client with nothing to send gives up after 30 s, and its FIN draws the same RST. | A |
| 40 s | G is back, and empty. Before it forwards, U gives it the entry. That names G as the gate, so G keeps it as closed, and offers it to nobody. | B, D |
| By 270 s | The entries expire. The decoy has given up, and a new connection on those ports was never held back. | 9 |

Had only R failed, G would have found a successor after 60 ms. Had only G failed, R would have released the flow at the client's second try, and kept its streams.

## The race with the decoy

The run has one relay shard, two taps and split routes, and wants 12 cores or more. It adds users until the relay takes 80% of a core, and
then moves all decoys nearer in steps. Captures at both ends of the backplane time each offer's last byte leaving the up tap, and the gate's grant.

| Figure | Meaning |
|---|---|
| Less the backplane | Less the two links' nominal delay. The link simulator's jitter and lateness stay in |
| Less its real delay | Less the time that this offer and its claim really spent on those links. What is left is the relay's and the gate's |
| Offers won | Of all flows whose offer passed the tap, whatever stopped the others |
| Claims won | Of those for which the relay sent a claim |
| Carried on time | Without the flows whose tag, offer or claim spent over 1 ms on one link |

`./run bench handoff --seed 2 --seconds 8` at commit 5fc8230, on 12 cores of a 32-core Intel Xeon VM whose other cores were busy. The relay took
82% of a core.

| From the offer passing to the gate closing | p50 | p99 | Target |
|---|---|---|---|
| In all, over 1,875 handoffs; the longest took 5.9 ms | 1.27 ms | 2.29 ms | 200 ms |
| Less the backplane's nominal 0.94 ms | 0.33 ms | **1.35 ms** | p99 1 ms |
| Less its real delay | 0.16 ms | 0.62 ms | p99 1 ms |

| Slack | Standard links | 8 ms | 4 ms | 2 ms | 1 ms | 0.5 ms | 0 |
|---|---|---|---|---|---|---|---|
| Offers | 1,875 | 1,108 | 1,008 | 1,071 | 1,035 | 1,079 | 1,047 |
| Offers won | 100% | 100% | 99.9% | 99.5% | 98.2% | 96.3% | 88.4% |
| Claims won | 100% | 100% | 99.9% | 99.7% | 98.6% | 96.7% | 90.3% |

The target is 99.9% from 4 ms up. One flow in 1,008 was lost there, so a run of this size cannot show that it is met. The simulated backplane
was itself up to 1 ms late at p99. Runs in which the taps' daemons shared their cores with users won 95.5 to 99.8% of offers at 4 ms
([journal/decisions/handoff-speed.md](handoff-speed.md)).
