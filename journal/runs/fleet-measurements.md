# The fleet's measurements, up to 0.5.0

Subject: Scale, and versions compared

[fleet.md](../../docs/operate/fleet.md) has the commands and the main figures, and [fleet-runs.md](fleet-runs.md) what each run taught.

## Sizing for 3 million users

The design load is 300,000 users online, 3,000 page loads and 72,000 new refracted flows a second, 115 Gbit/s with cover, and 600,000
ordinary handshakes a second on 24 links. The most that has been carried with no failed page is **231 pages a second**, by 12 taps and 75 relays on separate machines.

| Resource | Measured | Simulated | Extrapolated to the design load |
|---|---|---|---|
| Tag checks | [One core](../../docs/results.md); 24 links | 600,000 a second | One checker on each tap with AVX-512 IFMA, or three without; twice that during a key rotation |
| Forwarding | [One tap](../../docs/design/tap.md); 1.45 cores for 25 pages a second in a fleet | | 7 cores for each link's refracted traffic, and 4 to 8 for the rest of its 40 Gbit/s |
| Tap memory | [2.7 KB for each of `max_flows`](../../docs/design/tap.md) | | 3.5 GB. At 9,000 flows a second in each of 8 route groups, the default holds each flow for over two minutes |
| Relay cores | [One shard alone](../../docs/design/relay.md); 11 to 16 pages a second for each in a fleet | | 190 to 280 full shards at that rate. Plan on 150 relays of three, which leaves room to lose a third |
| Relay memory | [20,000 tunnels](../../docs/design/relay.md) | 2,000 tunnels on each of 150 | Under 1 GB on each relay |
| Control traffic | 3 to 4% of the refracted bytes in a fleet, at 10 flows a page | 11 to 14 KB a flow | 3 to 4%; or 6 to 7% at the design's 24 flows a page |

Every figure was taken on veth in virtual machines, with no network card.

Give taps their `clients` prefixes. Notices cost 0.85 KB a flow for each tap of its route group, and each group [keeps to its own share](../../docs/design/tap.md) of the relays.
Nothing else grows faster than the load. A tap knows at most 4,096 peers, so ten times the relays fit only with two shards each.

**Keep the backplane clear of queues.** A claim that waits for longer than the decoy's round trip loses its race, and a relay that is unheard for 60 ms
loses its flows, unless its answers have [lately been as slow](../../docs/design/relay.md). Clients replace both kinds of flow, so a full backplane carries less than one that is nearly full: see the last rows below.

## On separate machines

The judges are those of [`bench promises`](../../docs/design/promises.md), and a violation or an impossible packet fails the run. A load fails at its first error or after 60 s, and
is then infinitely slow. Once a relay has crashed, it gets one more try.

The network between machines may itself lose datagrams, so the link simulators number them and log each loss. An ordinary flow whose only flaw is
packets missing during such a loss, on its own way, is counted and **not judged for P3**. So is a handoff whose gap falls in one and was made good.
A changed, forged or reset packet is never let off.

### Pages

AMD EPYC VMs, whose speeds differ up to twofold: taps and crowds of 8 cores, and relays of one shard on 3 cores (2 in the last two sizes). Routes are split, and every decoy lies 8 ms or more from the taps.
The network is a software overlay that runs on the VMs' cores. Only refracted flows cross it, and it adds about 8 ms to their round trip.
Each size ran once, in phases of 15 or 20 s. What is carried lags what is offered, since a page takes 4 s. CPU is from each VM's own kernel.

| Taps, groups, relays; commit | Pages a second: offered; carried | Median; p99, against direct | Failed | Mean shard; busiest, cores | Busiest tap, cores | Busiest relay's bytes, to the mean | Control |
|---|---|---|---|---|---|---|---|
| 2, 1, 3; 3274abf | 36; 35 | 2.14; 0.43 | 0 | 0.68; 0.77 | 1.2 | 1.06 | 3.7% |
| | 54; **49** | 2.67; 0.50 | 0 | 0.82; 0.88 | 1.4 | 1.02 | 3.8% |
| 2, 1, 4; 2b1da64 | 25; 20 | 2.06; 0.64 | 0 | 0.47; 0.56 | 0.9 | 1.21 | 3.3% |
| | 45; 41 | 2.63; 1.10 | 0.8% | 0.65; 0.67 | 1.4 | 1.32 | 3.3% |
| | 55; **47** | 3.12; failed | 3.5% | 0.72; 0.77 | 1.4 | 1.26 | 3.6% |
| 4, 2, 8; 2b1da64 | 90; 86 | 2.30; 0.39 | 0 | 0.77; 0.90 | 1.4 | 1.23 | 3.0% |
| | 110; **102** | 2.55; 0.93 | 0 | 0.80; 0.88 | 1.5 | 1.21 | 3.1% |
| | 130; 88 | 5.50; 1.06 | 0 | 0.80; 0.92 | 1.4 | 1.24 | 5.9% |
| 8, 4, 16; 2b1da64 | 140; 131 | 2.32; 0.46 | 1 load | 0.71; 0.84 | 1.4 | 1.16 | 3.1% |
| | 220; **170** | 4.10; failed | 3.7% | 0.83; 0.93 | 1.5 | 1.20 | 4.0% |
| 12, 4, 75; cb683af | 144; 143 | 2.20; 0.43 | 0 | 0.40; 0.52 | 1.3 | 1.45 | 4.4% |
| | 253; **231** | 2.40; 0.62 | 0 | 0.46; 0.79 | 1.5 | 1.88 | 4.0% |
| 24, 8, 150; ddcff7a | 288; 178 | 2.76; failed | 2.8% | 0.36; 0.58 | 1.2 | 1.66 | 9.4% |
| | 384; **231** | 7.64; failed | 30% | 0.45; 0.63 | 1.4 | 1.54 | 13% |
| | 480; 143 | failed | 60% | 0.46; 0.61 | 1.5 | 1.52 | 23% |
| The same with seats and leases, on 3-core relays; [near 0e1d85ed](design-load.md#the-whole-fleet) | 320; **248** | 3.67; failed | 5.8% | 0.45; 0.82 | 1.6 | 1.97 | 9.4% |
| | 512; 176 | 21; failed | 13% | 0.46; 0.91 | 1.6 | 1.65 | 17% |

| Relays | What limited it | CPU as the hosts saw it: median machine; busiest relay |
|---|---|---|
| 3 | That was the most offered. The shards had begun to leave 5% of flows plain. These taps had 6 cores | Not read |
| 4 | The overlay. It lost datagrams to one relay, and made claims late | 53%; 98%, together with the next size |
| 8 | The shards, which refused flows | |
| 16 | The shards, and the overlay at three taps, which lost datagrams above 0.8 Gbit/s each | Not read |
| 75 | Nothing: that was the most offered. A third of the relays had lost their users to a power cut, which spoils the last row's balance | 69%; 94% |
| 150 | The overlay's packet rate at the taps. Each tap then talked to all 150 relays, so no two frames shared a datagram. Claims took 30 ms, and living relays were deposed. | 80%; not read |
| 150, with seats | Queues between taps and decoys, on hosts that withheld up to 24% of a tap's time and 58% of a crowd's. Up to 59% of flows stayed plain, and clients backed off | Not read |

The targets of 3,000 pages a second, and of 85% of linear up to 150 relays, are **missed**. From 4 relays to 16, on one commit, the rate is 90% of linear. A page a second takes 1.4 to 2 cores here, nine tenths of them
for the crowds, the links and the overlay, so the design load would take about 5,000. No row is within 2x at the median, and the balance of 1.3 is met only where relays are busy.

### Faults

12 taps and 75 relays at 144 pages a second, `--seed 8` at cb683af. Three edges saw **no violation and no impossible packet** in 5,155 handoffs, 544 ordinary flows and 23,012 streams.
Three cases were of the kind that the design does not hide, and two flows missed a packet that the overlay had lost. It lost 124,990 datagrams, those of the faults included. Two loads of 29,160 failed.

| Fault, in order | Median; p99 against direct, in its worst 5 s | New flows, against their usual rate |
|---|---|---|
| A relay has no power for 8 s, and comes back empty | 2.3; 0.8 | 1.2 |
| 25 of the 75, likewise | 2.5; 0.7 | 1.4 for 10 s |
| A tap, likewise | 2.3; 0.5 | 1.25 |
| A tap partitioned from the backplane for 5 s | 2.4; 0.7 | 1.25 |
| Another, one way | 2.4; 0.6 | 1.1 |
| 2% loss and 4 ms at a tap; a relay paused for 0.5 s, and a tap's daemon for 1 s; a relay's and a tap's clocks moved by three hours | 2.2; 0.5 | 1.0 |

A new stream worked within 1.2 s of a crash, at p99. A page that is loading from a relay when it dies fails; an idle user's next one [goes to another](../../docs/reference/client.md#what-programs-see). The figures here were taken with one more try for a failed page.
A relay that comes back empty fills only as users open new tunnels.

The same faults hit **2 taps and 3 relays at 27 pages a second**, `--seed 10` at 3274abf, where one relay is a third and every route crosses both taps. There was no violation and no impossible packet in 3,209 handoffs and
10,249 streams, and no load failed. Three cases were not hidden.

| Fault | Median; p99 against direct, in its worst 5 s | New flows | The median is under 2.5x again |
|---|---|---|---|
| A third of the relays lose power | 2.8; 1.4 | 1.3 | 8 s after the cut |
| A tap loses power | 3.6; 1.5 | 1.4 | 5 s after it is back |
| A partition of 5 s, both ways; then one way | 6.0; 0.9 | 1.75 | 5 s after it heals |

**All 24 taps and 150 relays at 192 pages a second** lost a tap and 50 relays for 15 s, and went on at about 160. No flow leaked and no byte was wrong in 4,535 handoffs and 13,696 streams, but one refused flow hung.
Of the loads 3% failed before the cut and 7 to 9% after it, nearly all in the lost tap's group or on two starved machines ([journal](design-load.md)).

### Surges

2 taps and 2 relays, `--seed 10` at 3274abf. Each surge lasted 20 s. There was no violation in 1,986 handoffs, and no load of a user who had a tunnel failed.

| Tenfold, by | Pages a second | Those users' worst median | Served | New flows a page | The median is under 2.5x again |
|---|---|---|---|---|---|
| Users who have a tunnel | 4 to 39 | 3.2x | All | 11 to 13 | 5 s after its end |
| New users | 4.5 to 45 | 3.5x | 78% of the new ones | 8 to 12 | 10 s after its end |

Those surges only just exceed what the two relays carry. One of new users to 80 a second, at 2b1da64, raised the others' median to 7.4x, failed 10 of their loads, and took 20 s to clear, against a target of 10.

## On one machine

`./run bench fleet` has three runs, chosen with `--run`.

**full.** The daemons in route groups, with users who browse and keep streams going, while handshakes are replayed, a tap is cut off, and one relay and then a third are killed. One run each.

| | All 174 daemons | `--shards 4` | `--catalogue 30` |
|---|---|---|---|
| Commit; seed; cores | 76799d3; 16; 32 | 0f65d01; 13; 8 | 0f65d01; 14; 8 |
| Taps, groups, relays, users | 24, 8, 150, 16 | 4, 2, 3, 8 | 4, 2, 9, 8 |
| Handoffs; violations and impossible packets | 4,646; 0 | 1,220; 0 | 1,299; 0 |
| Ordinary handshakes a second: offered; replayed; checked in time | 600,000; **535,000**; 34% | 100,000; all; all | 100,000; all; all |
| Handoffs won: at rest; during the replay (target 99% of that) | 99.5%; 99.5% | 100%; **98.99%** | 100%; **98.2%** |
| Won of those that do not need the node: a tap cut off; a relay dead | 100%; 100% | **97.7%**; 100% | 100%; 100% |
| Busiest second of new flows when a third are killed, to the usual one (2x) | 0.8 | 0.8 | 1.3 |
| Control traffic but pings (5%); pings, at so small a load | 3.2%; 35% | 2.3%; 21% | 2.5%; 16% |
| Median page load against direct (2x) | **2.5** | **3.2** | 1.7 |

Bold figures miss their targets. The medians rest on 20 to 50 loads. Why two thirds of the replayed hellos went unchecked was not traced. On 12 cores the 174 daemons did worse: see the [journal](fleet-runs.md#on-one-machine).

**surge.** Two relays have room for 10 tunnels. Eight users browse, and then 80. The tunnels stayed at 10, 1,044 flows fell back to their decoys,
no promise was broken, and the first eight lost no page and were 11% slower. A refused user got a page 117 s after the surge had left, which is about how
long a relay keeps a vanished user's tunnel. That is `--seed 15` at 76799d3, on 8 cores.

**soak.** 30 minutes on 4 taps and 4 relays, with a user's machine wiped every few seconds, and pauses, cuts and reroutes. What the daemons hold at rest afterwards is set against
the rest after a three-minute warm-up, and memory may grow by a tenth. After 18,074 handoffs there was no table entry left and the same 324 descriptors, and the taps' memory had gone from 22.9 to 23.1 MB in all. **The relays' had gone from
54.6 to 64.3 MB, which misses that limit**, since their pools keep their peak. That is `--seed 53` at 3274abf, which took 43 minutes on 4 cores.

## The design load in virtual time

```sh
./run bench design_load [--phases FILLING CALM OUTAGE BACK SURGE AFTER]    # seconds; 3 core-hours and about 100 GB
./run bench design_load --groups 2 --taps 6 --relays 6 --rate 120          # 9 core-minutes and 6 GB
```

The real cores of 24 taps, 150 relays and all clients are offered 3,000 new pages a second, of 2.4 MB with the standard lab's cover and links. Every byte is checked, and so is that no decoy's bytes pass a handoff point.
In the outage a tap and a third of the relays have no power, and they come back empty. In the surge new users raise one route group's load tenfold.

It shows logic and tables, and nothing of XDP or speed. A relay's work takes a modelled 22 ms a page, and a tap's no time. The backplane has no limit, there is no ordinary traffic, and a decoy answers a plain visit with small pages.
Each user loads a page every 8 s, so there are 24,000 tunnels and not 300,000.

## Simulated

`./run bench scale --sizes NAME...` runs the real cores in virtual time, without faults. A run is cut short after 2 to 20 s, so it checks P1, P3 and
the streams' bytes, but not how flows end. No run had a violation. Rates are those of the last second. The last column is extrapolated to
480 flows a second and 0.77 Gbit/s for each relay, which is half the bytes a flow that real pages have.

| Size | Taps, groups, relays | Refracted flows a second | Notices a flow | Copies and claim a flow | Pings | Control (target 5%) |
|---|---|---|---|---|---|---|
| `eighth` | 3, 1, 19 | 250 | 2.5 KB | 10.7 KB | 5 Mbit/s | 6.7% |
| `ungrouped` | 24, 1, 150 | 1,100 | 19.5 KB | 9.4 KB | 44 Mbit/s | 14.5% |
| `grouped` | 24, 8, 150 | 770 | 2.5 KB | 9.7 KB | 37 Mbit/s | 6.2% |
| `peak` | 24, 8, 150 | 45,900 | 2.5 KB | 11.1 KB | 223 Mbit/s | 7.0% |
| `tenfold` | 240, 80, 1,500 | 1,790 | 2.5 KB | 10.1 KB | 280 Mbit/s | 6.3% |

All are `--seed 1`: the first two at 24b659b, and the rest at cb683af. `peak` also has 600,000 ordinary handshakes a second, and packets drawn from 10 million ordinary flows. The busiest link carries nearly four
times its share. `tunnels` opens 256,000 tunnels in 20 s, and the busiest relay gets 1.06 times the mean.

`flows` keeps its flows open for 18 s, under the same ordinary load, and takes 68 GB and 90 minutes. With `--seed 3` at commit e3b1824 it reached 1,217,900 concurrent flows,
with no violation.
