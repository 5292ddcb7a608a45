# Running the fleet on separate machines

Subject: Scale, and versions compared

## Problem

On one machine a tap is back within a second, and all clocks agree. Neither holds for real machines.

## Design

Each machine runs its own part of the lab from one inventory and an agreed start time, and the records are judged afterwards. One central link
simulator would have been the bottleneck, so a link is simulated where it starts, and each edge has its own copies of the decoys and the origin.
Frames wait up to 1.5 ms to share a datagram, because the overlay's cost is per packet.

## Runs

| Run | What it showed |
|---|---|
| 14 machines, no faults | 264 "leaks" that were the checker's: a relay's ACK can equal the silenced decoy's bit for bit. Uploads of a half-closed stream crawled. Taps left before the edges had finished. |
| 68 machines, 4-core taps, faults of 5 to 9 s | The taps' machines were saturated by the link simulator. 137 flows hung behind a gate that had been away, one stuck entry ate an ordinary connection, and clients gave up tunnels whose relays were alive. No fault on one machine had lasted over a second. |
| 252 machines | Could not be started. |
| 82 machines, 8-core taps, after the fixes | One hung flow, and no ordinary flow harmed. 31 streams unfinished, and 8 false leaks between two skewed machines. |
| 26 machines, with [fewer pings](../decisions/liveness.md) | 55 "leaks" by their times alone. The relays' clocks were 40 to 75 ms behind, and the judge allowed 25. It now measures each tap's clock against each edge's, and allows 10. |
| 179 machines, 160 users | No leak. A client with only an upload decoy choked its own link with 250 flows, of which 18 hung. Another's long upload starved for 60 s behind short streams. Both were fixed in the client. Two-core taps ran at 90%. |
| 189 machines, 480 users, and 13 beside them | No violation in the large fleet, and one gap in the small. It carried 56.6 pages a second, 97% of linear from 10 relays, at 2.3x direct, in 152,308 handoffs. The busiest relay had 3.6 times the mean. |
| 13 machines with faults, after custody | 36 ordinary flows missed packets, in bursts. A tap's routing announcements, which do not cross the product, stopped for a second at two of them. A storm of inquiries was the first guess, but the backplane's counters were flat. The carrier now numbers its datagrams. |
| 189 machines again, at cdbc75b | It ran through its faults, but the machines were given up before their records were collected, so it shows nothing. |
| 7 network namespaces of one machine, at e3b1824 | A rehearsal of the loss log, with power cuts, partitions, loss, and two dropouts of 0.4 s that the judge was not told of. No violation in 3,600 handoffs; the log accounted for all 4 flows that missed a packet. |
| 9 machines with crowds, at 335fc3d | Shards that shared cores with the links lagged, and refused flows at 60% busy. Clients then started 3.5 times the flows, and now back off across tunnels. |
| The same with every port polled, as on one machine (4c61fca) | Worse: a shard was full at 8 pages a second. A fault in the doubling of datagrams may have shared the blame. Nodes now only get cores of their own (f8d8426). |
| Faults at 36 pages a second, at 873695d | 72 violations. 71 lay at the moment a tap's clock was set back, when a frame stamped before the step could hold a simulated link for three hours (fixed in 0d89098). The other, an IP ID skip after a pause, was not traced. |
| The same faults at 28, on a new seed (0d89098) | None in 2,015 handoffs. But service did not recover in the 80 s after a partition. Without faults that fleet carried 39 pages a second at 1.93x, and took 50 s to recover from a tenfold surge. |
| 2 taps and 4 relays, with four crowds in place of two (6f229be) | One relay was a millisecond farther than the others, and got a fifth of their tunnels in one run and none in the next. Nearness is now judged in proportion (24b659b). On two cores a relay's links were 16 ms late, and it carried 9 pages a second. |
| The same at 28 pages a second, with faults | No violation in 1,960 handoffs. Pages were back to normal 10 s after each partition. |
| 4, 8 and 16 relays, filled (2b1da64) | 67 flows answered up to 25 ms sooner than their decoy could. They had begun while the backplane had a queue, and kept the lead that made up for it. Only the least round trip of five minutes now counts (ddcff7a). |
| 16 relays at 160 pages a second, with faults (2b1da64) | In 6,446 handoffs no leak and no wrong byte, but 54 streams were lost and 42 hung for a minute, nearly all in one route group. The overlay at its taps had been full since before the first fault, so claims lost their races for minutes on end. 237 "leaks" came from judging without two taps' records, which the judge now refuses to do. |
| 24 taps and 150 relays, on 225 machines (ddcff7a) | It collapsed: see below. No violation in 2,711 handoffs and 16,809 streams, with a third of the relays and a tap losing power. 13 flows' headers broke, 10 of them in the real decoy's own handshake, behind a queue of over 250 ms. One flow answered 3.6 ms early. |
| 12 taps and 75 relays (cb683af) | The repeat of those faults on a new seed, with room in the overlay. [fleet-measurements.md](fleet-measurements.md) has the figures. The seed was the first whose decoys all lie 8 ms away or more, since a claim takes 4 to 8 ms on the overlay. |
| 2 taps and 3 relays (3274abf), on the next such seed | Faults, surges and a ramp to 54 pages a second: no violation and no early answer in 6,620 handoffs. The overlay had no long queue, so the runs that had one were not repeated as they were. |

The wrong guess was that outages of a second exercise the same code as long ones. The lab's schedule and the simulator now have long outages.

## Slow recovery

The suspects were the clients' back-off, their working sets, the relays' admission, the taps' catching up, and the rig. It was mostly the rig. A crowd's machine also runs its decoys, and at 14 pages a
second a burst of plain flows filled it. Offers then came too late, which made more plain flows. With twice the machines the partition left nothing behind.

Neither fault showed on one 8-core machine. The old client recovered there from a 5 s partition in 15 s and from a tenfold surge in 10 s, and the new one was no faster.

The product's share showed in virtual time. Back-off faded over 30 s, so a user who had been refused waited 8.6 s for a megabyte that usually took 1.4, eight seconds after the last refusal.
It now holds for 4 s and then halves twice a second (f273998).

## Which relays a tap uses

With 16 relays a tap sent 110 MB a second through the overlay, and with 150 only 45. Each flow's few frames went alone, between 3,600 pairs of machines, and each pair that had a flow pinged 50 times a second.

| Option | |
|---|---|
| Any near relay, by load alone | 9% control traffic at once. The fleet peaked at 10 pages a second for each tap |
| Only the relays that are dealt to the tap's route group | Not built. A busy link would fill its share while the rest idled |
| **Those, unless they are two eighths busier or have a quarter more tunnels** (cb683af) | 4% control traffic, and 19 pages a second for each tap with room left. That run had half the machines, so part of the gain is from its size |

One eighth would have been too little: that much is noise between two machines, and every stray tunnel makes a new pair.

## The soak's memory

The relays ended a soak at 125 MB, against 94 after its warm-up. The pool's 128 spare blocks of a size lay scattered, and each kept half a megabyte of mimalloc's. Emptying the pool
gave nothing back by itself, as mimalloc 2.0 collects only segments that no thread owns. An idle shard now lets go of its segments first (acd693a).
That left growth of 7% in 8 minutes and 18% in 30, or about 0.5 KB for each handoff. Whether that is a leak or bounded tables of samples filling up has not been traced.

## On one machine

The handshake replay first reached 289,000 a second and lost 609 frames. It sent without looking, and a veth's ring holds 256 frames: when the
core that must empty it is busy, the rest are dropped in the lab's cable. That cause is inferred, since no drop counter was read. The replay now
waits for each burst of 64 handshakes to come out, and has lost none since. Its 24 threads also shared one scheduling group, which gave them
one core of a full machine, so each link has its own process. Hellos sent back to back fill the checker's batches: 200,000 a second took 3.9
cores, where 143,000 had taken 4.9, though the checker's wake-ups changed in between too.

A surge on a crowded machine locked out the users that the fleet already had. A relay's pause made each idle client drop its tunnel, and the
full fleet gave it no other. A client now keeps a doubted tunnel until it has a new one.

On 12 cores (0f65d01, `--seed 11`) the 174 daemons had no violation in 2,260 handoffs, but one flow answered 2.4 ms early. They replayed 317,000 handshakes a second and checked 91%, control traffic was 5.4%, and
the busiest second after a third were killed had 2.4 times the usual flows. An older run replayed 552,000 a second on 14 cores and checked 99.7% (cdbc75b), and the simulator's `peak` made 131,000 flows a second (before 421422e).

## Left open

- The gap at one handoff of 9,613, on 13 machines, has not been traced.
- Two flows have answered 2 to 4 ms early since ddcff7a, both where the backplane had long queues. The guess is that a queue in one direction shifts the up tap's clock offset and not the gate's.
- A relay that is unheard for 60 ms loses its flows to successors, who add load. A backplane with such queues therefore gets worse by itself.
- A client that starts opens two tunnels, because its second try leaves before the first greeting comes.

Later runs of the whole fleet are in [design-load.md](design-load.md).
