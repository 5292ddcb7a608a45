# Finishing a dead relay's flows

Subject: Faults and overload

## Problem

A successor has a will of about 110 bytes and the gate's last headers, and must end each flow as its decoy would: before the client's
retransmit timer fires in 99% of flows, and with a reset in at most 2%. The figures are the promise checker's.
[promises.md](../../docs/design/promises.md) has the current ones.

| Version | Faults | Flows | Client timed out first | Reset |
|---|---|---|---|---|
| Will and the gate's last headers (257bd95) | All kinds | | 15% | not counted |
| The up tap also reports how far the client has come, and the successor acknowledges that with zeros in place of the bytes (eb6736a) | All kinds | | 0.6% | 3.6% |
| The same, a relay dying every 2 s (c3067a3) | Crashes | 774 | 1.0% | 3.2% |
| The gate archives what it emits (4d301cd) | Crashes | 831 | 0.5% | 0 |
| The report says when the client sent, and death is declared after 60 ms in place of 80 (17a7d40) | Crashes | 721 | 0.1% | 0 |

The last three had 12 clients and 4 relays on 6 cores. The first version had forgotten the other direction. Until a death is noticed, the
client's requests, FINs and ACKs all go to the dead relay. The successor cannot read those bytes anyway, so it loses nothing by
acknowledging them unseen.

## Holes

Nearly all resets after a lone crash were holes: a segment of the dead relay's was lost on the client's link. Half of the lab's clients lose
up to 1%, and a burst in flight is often a hundred segments.

| Option | |
|---|---|
| Fill the hole with filler | Puts different bytes in a range that the censor has seen, which is a surer tell than a reset |
| Copy unacknowledged bytes to a second relay | Doubles the backplane's traffic |
| Keep send buffers in shared memory | Survives a kill, but not a wipe |
| **Keep them at the gate** | Every byte passes there already, and the censor has seen it. It costs one copy a packet, and 380 bytes for each of `max_flows` |

We had ruled out "a second node" without seeing that the gate is one. Its archive is a ring that overwrites itself, with each flow's packets
chained. A gate on a split route never sees the client's ACKs, so it cannot know what to free or to hand over; the successor asks for just the
bytes that its TCP must resend. In the simulator that was 369 requests for 16,000 successions. Fetching all that is in flight at once would
walk the chain once for every packet, on a processor that also forwards untagged frames.

Three earlier causes were false holes: an ACK that had gone to the dead relay, a tap that the route had left and that answered first (c9a680c),
and a restarted tap that had seen only a retransmission (021bfbb).

## Lateness

Captures showed the successor's first packet reaching the censor up to 55 ms after its claim. It took the client's bytes as arriving with the
tap's report, and then waited out the decoy's distance and a delayed ACK, both of which had long passed. The report now has the time of the
client's last byte, and the successor's TCP starts in the past. Simply answering at once would have acknowledged bytes sooner than the decoy could.

An event stream's pauses count from the visit's start, which the will holds on the gate's clock (011fdd6). We suspected that POSTs on such flows
were still answered a second late. They are not: 95 answers from successors took at most 82 ms, and 67 from owners at most 75.

## A gate that is wiped or gone

With the archive and every kind of fault, 17 of 263 flows were still reset and one had a break in its headers. For 16 of them, and that one, the
gate had been wiped seconds before or after the crash. Their TCP was backing off, so the new gate had seen no packet and had no last headers.
A relay now sends again as soon as a gate is back, if it sent anything meanwhile. Resetting such flows was tried first: 1,092 resets by owners in
60 simulator runs, against 325.

| Case | First | Now |
|---|---|---|
| Wiped while a claim is open | Silence the decoy and say nothing. The client hung | The claim counts as won and the relay speaks, unless the client has acknowledged the decoy's answer |
| Gone for seconds, on 68 machines | On its return it took the relays for dead, and passed their flows from one successor to the next, without wills. 137 flows hung | A tap that has lost sight of most shards waits before it offers orphans. Having the owner restore the flow (7965548) was a mistake: a relay that had been cut off and succeeded was then heard at its old epoch |
| No tap knows the client | The successor waited in silence for a client that lacked the last segment. A keep-alive did not help: it lay inside that client's window, and drew no ACK | It sends the last segment again |

Moving the gate to another tap would keep flows alive during an outage. It was not built: the new gate has never seen the link header of the way
back, and two gates could each appoint a successor.

## The slowest users after a crash

A new stream's p99 was 2.1 and 2.5 s on two seeds. Each time the tail was one or two users who cannot reach `app`, whose calls answer at once. The model of the client showed three causes.

| Change, each on top of the last | Crashes that take over 1.5 s, with `news` and `photos`; with `files` and `photos` |
|---|---|
| None | 8%; 20% |
| The first visit is the one that greets soonest, and not the one with the most room for its bytes | 5%; 11% |
| No upload of a megabyte probes the old relay while the new tunnel starts | 3%; 10% |
| A decoy is judged by its record before this failure. Two flows lost to a crash had made it look bad, so its failure raised no doubt. | 1%; 5% |
| Further visits too are chosen by their first exchange, until a stream is answered | No gain; not kept |

Each figure is of 240 to 320 crashes. In the lab the first two changes took seed 221983's p99 from 2.13 to 1.32 s; seed 39677, chosen for its user of `feed` alone, gives 3.2 s.
A user who reaches only `photos` or only `feed` still needs over 2 s in a third of crashes, or in nearly all: those visits have no room sooner.

## What remains

- A gate wiped after the dead relay's last packet has neither will nor archive, so two faults within a flow can still reset it.
- The successor acknowledges up to the client's highest byte, also across a segment that was lost before the censor.
