# The gate keeps the decoy's flight for a late watch

Subject: Tags and the handoff

**The problem.** A relay needs the decoy's first flight, so its watch had to reach the gate within one round trip from tap to decoy: 11 to 20 ms in *Cells*. Any stall of the up tap, the relay or the gate in that time left the flow plain. That was 18% of flows in the simulator, and 11 to 22% on real daemons. Safety needs the watch only by the client's Finished, which is 20 to 80 ms later.

## Designs

| Design | Verdict |
|---|---|
| Copy every listed decoy's flight to the daemon, which keeps it. A tester's draft (a model) | Not built again. It puts three times the hellos' bytes into their ring, and wakes the checker for each packet. It also counted packets in a plain field that a watch on another processor could read too soon |
| Keep only what a checker has not yet cleared | Not built. Only the up tap's checker knows, and the gate is often another tap. The 50 µs must hold there too, so it would spare nothing that counts |
| A table indexed by the flow's hash | Not built. At 125,000 packets a second, 16,000 places would lose one packet in seven within 20 ms |
| **A ring in the data path, chained from the SYN-ACK's record. The daemon reads it only for a late watch** | Chosen. No message changes, and a relay of 0.6.0 can use the copies |

## What the model and the simulator found

- **A flight that is not whole must still count.** My first rule gave such a watch nothing, as before. `model/late_watch.pml` refuted it: a ticket passes first and is not kept, the rest passes after the watch, and the relay goes on from a point that the decoy has left behind. 0.6.0 had the same gap, given reordering or a retransmission. The gate now counts one packet whose copy never comes.
- **A route can move within a flight.** A packet behind the handshake then passes another tap unseen, and the client need not acknowledge it before its offer. That took a late watch at only that tap before, and now any late watch would do. So such a tap refuses the watch. Its note can be overwritten, which the model does not cover. This came from reading, and no campaign showed it.
- **The acknowledgements of the hello must be kept too,** since the relay takes the decoy's distance from them. I had first begun the flight with its data.
- **The old deadline also kept out decoys that are nearer than the relay,** whose every answer would be late. That is now a rule of its own, `Handoff::is_outpaced`.

A checker now drops a hello after 100 ms, not 40.

## What it gains

All rows have the fixes of bugs 5600, 5601 and 5602. *Detour* is the other half of the race. These builds had trial switches, and lacked the second rule above.

| Simulated *Cells* at 30 pages a second, seeds 7003 and 7004 | `watch_late`, % | Plain, % | Median, s | Wire |
|---|---|---|---|---|
| Neither | 19.6, 20.0 | 38, 38 | 5.63, 5.65 | 2.44, 2.46 |
| Kept flights | 0.5, 0.5 | 24, 26 | 4.58, 4.34 | 2.15, 2.12 |
| Detour | 19.2, 21.0 | 20, 21 | 4.47, 4.54 | 2.05, 2.13 |
| Both | 0.4, 0.5 | 0.5, 0.7 | 3.87, 3.82 | 1.77, 1.80 |

| Real daemons at 8 pages a second: plain %; median s; wire | Relay stalled, seed 71933 | Taps stalled, seed 82441 |
|---|---|---|
| Neither | 21.7; 4.58; 2.52 | 37.0; 5.44; 2.95 |
| Kept flights | 11.3; 4.10; 2.14 (the rig lost a frame) | 21.2; 4.08; 2.36 |
| Detour | 10.7; 4.15; 2.04 | 19.0; 3.96; 2.27 |
| Both | 0.2; 3.89; 1.79 | 0.6; 3.65; 1.93 |

[Another run](../runs/stalls-of-061.md) has the same comparison on a quiet machine. Here each column is one lab on eight cores of a busy machine, with one step for each row. For comparison, bug 5602's fix alone, before that of 5601, took *Cells* from 7.3% `no_gate` to none, from 40% plain to 36%, and from 14.4 pages carried to 17.3.

## What it costs

With `bench tap`'s new trace `flights`, five full packets answer each of 25,000 hellos a second. Four lanes of a busy machine, old and new in turn:

| | Before | After |
|---|---|---|
| Delay added at p99, at 0.8 Mpps, µs | 30, 15, 21 | 19, 25, 24 |
| Its worst round | 38, 26, 31 | 20, 48, 31 |
| Flat out, Gbps | 8.62, 8.68 | 8.70, 8.71 |
| One core, 64 B: all to decoys against none | 0.95, 0.94, 0.93 | 0.85, 0.84, 0.86 |

The last row is a real cost. Each packet from a listed decoy now looks for its SYN-ACK's record, as each packet to one already did. `perf` gave that 85 ns for the mean frame, of 2,080 on that machine; it is probably one cache miss. Other servers' packets pay nothing. The ring takes 31 MB.

## Can a rescued flow be told from an ordinary one?

Not by the rescue. No packet waits for it, and it is over before the offer comes. The relay gets the same packets with the gate's own times, so it sends the same bytes at the same times: `LateWatch.ChangesNoPacketOfTheRelaysAndNoneOfTheirTimes`. But more flows are now refracted on a relay that stalls, and each shows that relay's later stalls, which an ordinary flow does not meet. No classifier was run for this change alone.

## Campaigns

`refract-sim --tap-stalls 40 0.3 --relay-stalls 40 0.3 --backplane-ms 8`, with all faults and no detour. The first two runs after the change lacked the kept acknowledgements and the refusal by another tap. The third also had the fix of bug 5601, which the run before lacked.

| Seeds | Handoffs: before; after | P1 violations | Other violations | Runs with bug 13 |
|---|---|---|---|---|
| 634000, 60 runs | 12,430; 13,658 | 0; 0 | 0; 0 | 2; 3 |
| 635000, 300 runs | 58,597; 65,176 | 0; 0 | 0; 2 | 10; 16 |
| 636000, 100 runs | 20,611; 22,657 | 0; 0 | 0; 0 | 4; 11 |

- **Bug 13, which breaks P4, struck nearly twice as many runs.** It takes a claim that is open when its gate loses power, and more flows now get as far as a claim. But that explains only a seventh more; whether the rest is chance was not settled. Of four that were traced, three showed just that, and only one had a kept flight.
- Both other violations were of P2, on flows that had a kept flight but had been taken over soundly. In one (seed 635152) the up tap was cut off for 12 s ([bug 6540](../bugs/open/6540-an-up-tap-is-cut-off-before-the-claim.md)). In the other (635166) a successor's only packet, most likely its reset, was played as lost, and the judge took the resets that followed for a rebooted server's ([bug 6361](../bugs/open/6361-the-judge-misses-an-abort-that-is-played-as-lost.md)).
- One plain flow got no page with no clause to excuse it (635179), as did one before the change. The former was never watched: its ports were those of a flow whose gate had been unplugged.
- Without the kept acknowledgements, 0.30% of tagged flows had `unknown_distance`. With them it was 0.03%, and before the change 0.04%.

