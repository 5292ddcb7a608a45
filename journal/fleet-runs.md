# Running the fleet on separate machines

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
| 26 machines, with [fewer pings](liveness.md) | 55 "leaks" by their times alone. The relays' clocks were 40 to 75 ms behind, and the judge allowed 25. It now measures each tap's clock against each edge's, and allows 10. |
| 179 machines, 160 users | No leak. A client with only an upload decoy choked its own link with 250 flows, of which 18 hung. Another's long upload starved for 60 s behind short streams. Both were fixed in the client. Two-core taps ran at 90%. |
| 189 machines, 480 users, and 13 beside them | No violation in the large fleet, and one gap in the small. It carried 56.6 pages a second, 97% of linear from 10 relays, at 2.3x direct, in 152,308 handoffs. The busiest relay had 3.6 times the mean. |
| 13 machines with faults, after custody | 36 ordinary flows missed packets, in bursts. A tap's routing announcements, which do not cross the product, stopped for a second at two of them. A storm of inquiries was the first guess, but the backplane's counters were flat. The carrier now numbers its datagrams. |
| 189 machines again, at cdbc75b | It ran through its faults, but the machines were given up before their records were collected, so it shows nothing. |
| 7 network namespaces of one machine, at e3b1824 | A rehearsal of the loss log, with power cuts, partitions, loss, and two dropouts of 0.4 s that the judge was not told of. No violation in 3,600 handoffs; the log accounted for all 4 flows that missed a packet. |
| 9 machines with crowds, at 335fc3d | Shards that shared cores with the links lagged, and refused flows at 60% busy. Clients then started 3.5 times the flows, and now back off across tunnels. |
| The same with every port polled, as on one machine (4c61fca) | Worse: a shard was full at 8 pages a second. A fault in the doubling of datagrams may have shared the blame. Nodes now only get cores of their own (f8d8426). |
| Faults at 36 pages a second, at 873695d | 72 violations. 71 lay at the moment a tap's clock was set back, when a frame stamped before the step could hold a simulated link for three hours (fixed in 0d89098). The other, an IP ID skip after a pause, was not traced. |
| The same faults at 28, on a new seed | None. [docs/fleet.md](../docs/fleet.md) has the figures. |

The wrong guess was that outages of a second exercise the same code as long ones. The lab's schedule and the simulator now have long outages.

## On one machine

The handshake replay first reached 289,000 a second and lost 609 frames. It sent without looking, and a veth's ring holds 256 frames: when the
core that must empty it is busy, the rest are dropped in the lab's cable. That cause is inferred, since no drop counter was read. The replay now
waits for each burst of 64 handshakes to come out, and has lost none since. Its 24 threads also shared one scheduling group, which gave them
one core of a full machine, so each link has its own process. Hellos sent back to back fill the checker's batches: 200,000 a second took 3.9
cores, where 143,000 had taken 4.9, though the checker's wake-ups changed in between too.

A surge on a crowded machine locked out the users that the fleet already had. A relay's pause made each idle client drop its tunnel, and the
full fleet gave it no other. A client now keeps a doubted tunnel until it has a new one.

## Left open

- The gap at one handoff of 9,613 has not been traced.
- A relay that stalls for 45 ms loses its flows to successors, who add load. On one machine that sets in once the cores are full.
- Decoys need machines of their own, or plain flows take the crowds' cores and a run never recovers from a partition.
