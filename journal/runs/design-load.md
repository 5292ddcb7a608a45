# Showing the design load

Subject: Scale, and versions compared

## Questions that need separate machines

One machine of 32 cores carries about 40 pages a second in real time, so it cannot answer these.

1. What does the network between two machines carry each way, at what cost in cores, and with what queue? That sets how near to 3,000 pages a second a real run can come. Two machines answer it.
2. Does one route group (3 taps and 19 relays, an eighth of the fleet) carry its share with seats, packing and leases, and what fills first? Its rate is also the base of "85% of linear".
3. Does the whole fleet, which collapsed at 231 pages a second, now carry eight times that with no failed page? And what do users see when a tap and a third of the relays are lost at that load?

## Two machines

Two 8-core EPYC VMs sent UDP to each other at once, for 3 s at each rate. Their network is a software overlay that runs on their own cores. One run; an earlier one's output was lost.

| Datagram | Gbit/s offered each way | Arrived, % | Cores, with what the host withheld | Queue: median; p99, ms |
|---|---|---|---|---|
| 59 KB | 1 | 100 | 1.0 to 2.6 | 1.2; 7 |
| | 2 | 95 to 100 | 1.7 to 2.0 | 0.7 to 6; 11 |
| | 4.5 | 44 to 49 | 2.4 to 2.7 | 9; 46 |
| 12 KB | 0.5; 1; 2 | 84 to 91; 100; 50 to 64 | 2.2 to 2.9 | 0.3; 25 |
| 3 KB | 0.25; 0.5 | 100; 56 | 2.3 to 4.0 | 0.6; 5 |

So a pair carries about 2 Gbit/s, or about 11,000 datagrams a second. A tap needs 4.4 Gbit/s at the design load, which rules that out here. Among many peers a tap's machine took up to 21,000 datagrams a second.

## One route group

3 taps of 8 cores, 19 relays of 2, 8 crowds of 8 and an edge. `--seed 52`, the plain build, and new VMs each time.

| Run | Pages a second: offered; carried | What it showed |
|---|---|---|
| f1aebd9, 1,200 users | 105; **91** | 3 loads of about 5,800 failed, but the median was 4.4x direct, and 10 to 30% of flows stayed plain from 55 a second on. Packing kept the users on 9 relays. The edge's record was lost by a slip, so nothing was judged |
| 2,400 users, who began 15 s before the taps were ready | 39 to 119; 44 at most | Half of the loads failed from the first second: [bug 760](../bugs/fixed/0760-a-repeated-syn-passed-for-distance.md) |
| After that fix, 1,600 users | 58; 50, and then 88; 55 | 2% failed at the first rate and 16% at the second. Some relays got under half of their cores from their hosts, and three kept 200 users in line while others had room. A tap and six relays then lost power. No violation in 768 handoffs |

The same layout thus carried 91 on one draw of machines and 55 on another. **No base for "85% of linear" can be had from that.**

Most plain flows were `unknown_distance`. The overlay lies between a tap and its decoys, its queues lengthen a flow's first two round trips, and a relay rightly [refuses such a flow](../bugs/open/0141-longer-way-to-decoy.md).
So frames now cross at once and spend their link's delay at the far end (f31140b5). **Its gain is not shown.** Those refusals went from 10, 27 and 18% to 8, 9 and 31% at about 55, 72 and 87 pages a second, on other machines.
It costs the internet's simulator a quarter to a half more time, most of it on its one receiving thread. No queue is hidden while the host withholds that thread's core.

## The whole fleet

246 VMs with 1,178 cores: 24 taps of 8, 150 relays of 3, 64 crowds of 8 with 12,800 users, and a judged edge for each of the 8 groups. Every tap had leases. The code was e95460df with the changes from 21b3f61d to 0e1d85ed.
`--max-tunnels 4000` made packing spread so few users over all relays. Each run was made once.

| No fault: offered | Carried | Median, against direct | Failed | Flows a second; plain | Deposed a second |
|---|---|---|---|---|---|
| 224 | 206, once filled | 2.6 | 1.3% | 2,650; 11% | 2 |
| 320 | **248** | 3.7 | 5.8% | 4,900; 34% | 18 |
| 416 | 234 | 11 | 15% | 7,400; 52% | 4 |
| 512 | 176 | 21 | 13% | 9,000; 59% | 9 |

**The target is missed.** Before, 30% failed at an offer of 384 and 60% at 480, but the peak has hardly moved. The cause has: deposing is now rare, and at most 7 shards rationed.

What a group carried followed the time that its hosts withheld from its taps' machines:

| Steal on a group's three taps, mean, % | 5 | 7 | 8 | 10 | 11 | 15 | 16 | 21 |
|---|---|---|---|---|---|---|---|---|
| Carried, of 52 pages a second | 45 | 37 | 30 | 32 | 26 | 17 | 26 | 22 |

One crowd's machine lost 58% of its time, and had 137 of the first 40 seconds' 424 failures.

The product's part is that **nothing admits by the way between taps and decoys**. At the last rate nine plain flows in ten were `unknown_distance`. Seats saw no pressure, since shards were half idle and this network ignores DSCP.
Each refused flow is a whole plain visit over the same queue, and its client backs off until its page times out, as in [bug 16](../bugs/open/0016-admitted-users-time-out.md). Won flows stayed at 3,200 to 3,800 a second while useful bytes halved.
Two leads were not tried: to count the share of such refusals as pressure, and to let a shard with a long line send users away once a tap says that others have room.

No flow leaked and no byte was wrong in 3,670 judged handoffs and 13,513 streams. One stream got no byte for 60 s at the last rate, which the judge counts against P2.

### A tap and a third of the relays lost

At 192 pages a second, which is below that peak, since no rate had been free of failures. They had no power for 15 s. The tap then took 37 s more to be ready, most likely in its wait for relays that were starting too.

| From, s | Carried | Median, against direct | Failed |
|---|---|---|---|
| 0, while it fills | 133 | 2.7 | 3% |
| 20, with the cut at 35 | 165 | 2.8 | 14% |
| 40 | 157 | 2.9 | 9% |
| 60 | 163 | 3.2 | 7% |

496 loads ended with their tunnel lost, and 788 timed out. Five groups had only 4 failures among all loads begun 5 s after the cut or later. Two more each had a crowd that lost 54 to 71% of its time, and failed before the cut as after it.
The lost tap's group fell from 14 pages a second to 5: one of its two other taps had 35% steal, and that group had been failing already.

No flow leaked and no byte was wrong in 4,535 handoffs and 13,696 streams. One refused flow that began within half a second of the cut hung, as in bugs 13 and 14, which breaks P4. One of five errors came after 5.4 s (bug 277).
In both runs the taps were stopped before the last edge had ended, and 5 flows then drew their decoy's reset on routes with no tap.

All runs together took 308 core-hours.

## In virtual time

`./run bench design_load` has the real cores of 24 taps, 150 relays and every client in one process, so traffic between groups is there.

| Choice | Rejected | Why |
|---|---|---|
| Each node and each share of the users has a timeline, and all advance in rounds | A process for each group | Successors and new tunnels cross groups, most of all after a fault |
| Users run 10 ms ahead, and the station follows in rounds of 250 µs | One length of round | A client's start takes milliseconds, for which all threads would wait |
| Decoys compare what passes to a user with what they said | The simulator's judge | That keeps every packet of every flow. So this judges only P1's bytes, and P2 |
| Clients share parsed profiles, sockets forget delivered bytes, and the origin makes bytes up as they are read | | Together they took a small run's memory from about 5 MB a user to 2.4 |

In a small run a page costs about 93 ms of a Xeon core in all.

### The full size

`--phases 7 5 4 2 2 2` at 90475a20, on 32 EPYC cores with 128 GB. **No run finished.** Each was allowed 500 s, by a guess that was too low: only 14 to 20 cores were busy, and they reached second 17, 23 and 23.
So there are no page times, **no count of leaks**, and no causes of the failures. Only the table of seconds was printed.

| Pages a second, of 3,000 offered | Seed 914 | 393 | 721 |
|---|---|---|---|
| The five calm seconds; the last of them | 2,818; 2,874 | 2,795; 2,885 | 2,822; 2,892 |
| The four with a tap and 50 relays lost | **675** | **665** | **650** |
| The two after they are back | | 779 | 811 |
| The surge's two, with 3,375 more offered | | 1,855 | 1,970 |
| The two after it | | 3,163 | 2,961 |
| Failed loads: before the outage; after it, so far | 0; 3,127 | 0; 3,667 | 0; 3,407 |
| Flows or claims refused or lost: before it; in its first second | Under 100 a second; 300,700 | Under 100; 302,700 | Under 100; 298,700 |

Before the outage each run had verified about 25,000 pages. The fleet then won 35,800 flows a second and held 124,000, with 101 to 104 Gbit/s on the users' side. Relays were 42% busy, and the busiest 61 to 70%.
The rate was still rising, but 94% misses the benchmark's 97%.

**The outage takes three quarters of the pages, where a third of the relays are gone.** The failures are about the third of the loads under way that were on those relays. No shard had a line at the end of any second.

### The fall

It was traced with 24 taps, 18 relays and 360 pages a second, which is the same load on a relay, and with the full size's tap tables. The phases were `5 1 4 4 0 0`, the seed 7, and each build ran once, for 12 s.
The two seconds before the outage carried 288 pages each, and the rate was still rising.

| Pages in the outage's four seconds | Share of the users, % | Offered | Before | With [bug 805](../bugs/fixed/0805-offers-at-every-slice.md) mended |
|---|---|---|---|---|
| Users whose relay and taps lived | 63 | 911 | 473 | **834** |
| Whose relay died, outside the lost tap's group | 24 | 346 | 53 | 128 |
| In the lost tap's group | 13 | 182 | 31 | 15 |
| All | | 1,440 | 557 | **977** |
| All, in the two seconds after it | | 720 | 365 | **661** |

| Refused or lost in those four seconds | Before | After |
|---|---|---|
| `gate_refused`: successors' claims | 13,650 | 412 |
| `overloaded`, `watch_late` and `decoy_answered`: stalled shards | 4,086 | 952 |
| `tap_silent` | 632 | 830 |

| Of the 883 pages that were missing | % | |
|---|---|---|
| Orphans offered many times | 48 | Their claims stalled the living relays, which then refused their own users |
| Users of dead relays | 25 | Pages under way are lost, and the next need a page's 2.5 s. None that began after the cut had failed by the end |
| The lost tap's group | 19 | It has no handoff for 2 s, until the tap is left out, and then needs a page's time |
| Other users | 9 | Less than they lacked before the outage, while the run filled |
| Seats | 0 | No shard rationed |

With the fix the lost tap's group came back a second later, and 341 loads had failed by the end in both runs. With 100 relays left an orphan meets more shards than with 12, so the first share should be larger at the full size.
A form with 6 relays nearly hides it.

**Still open.** The 76 users of the lost tap's group whose relay lived got 5 to 7 pages a second of 15, even 4 to 6 s after the cut. The guess was the client's back-off, and was wrong: a build without it gave the same figures.
