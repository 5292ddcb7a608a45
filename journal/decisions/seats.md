# Seats: sharing a station that is too small

Subject: Faults and overload

## Problem

The full fleet collapsed on a full backplane ([fleet runs](../runs/fleet-runs.md)), and at three times a shard's capacity admitted users timed out ([bug 16](../bugs/open/0016-admitted-users-time-out.md)).
The simulator could show neither, since its nodes and links were infinitely fast. It now has a shared link, relays whose work takes time, decoys with a rate of handshakes, and users who wait for each page.
One seed each, with pages of 520 KB, before any change:

| Station | Users | Pages a second | p99, s | Failed pages |
|---|---|---|---|---|
| 100 Mbit/s, 3 relays | 70; 210 | 9.9; 10.2 | 29; 47 | 0; 27 |
| The same, 60 relays | 70; 210 | 5.6; 5.2 | 53; 62 | 0; 12 |
| 3 relays, and **priority alone** | 210 | **2.0**, and 878 flows died | 66 | 0 |
| One relay, 8 times slower than a real one | 70; 210 | 5.0; 5.0, for about 25 users | 12; 20 | 156; 612 |

Nothing admitted by the backplane: lost claims were its only brake, and priority takes that away. A shard that was short of time kept its rate, but only by shutting all later users out.

## Options

| | |
|---|---|
| Refuse flows beyond a tunnel's fourth, as before | A refused flow is a whole plain visit, and the client cannot tell it from a dead relay |
| Refuse users with no seat, by their address | Many users share an address, and in a surge of days nine in ten get nothing |
| **Tell each tunnel its seat** | The client does the limiting, so next to nothing is refused. The relay only checks a small seat's rate of flows |

A small seat is limited by the rate at which its flows start, and not by their number, since a turn leaves long visits playing. A page's further streams wait in the client: each would take 66 KB and a descriptor at the relay.

The queue is the difference between a Measure and a ping. A trip against the shortest one would take jitter for load, as in [bug 138](../bugs/fixed/0138-jitter-as-load.md). A backplane that ignores DSCP therefore shows no queue, and keeps its old brake.
Priority needed a second replay window: one ping that overtakes 1,024 Emits would have made them all stale.

## What failed on the way

| Rule | Result | Change |
|---|---|---|
| Seats grow faster the longer there is no pressure, and a client whose turn is far off listens only every 10 s | Turns went unheard, so no load showed. Seats swung between 19 and 193 | A client in line always listens. Seats change in proportion to the pressure's distance from a target |
| A shard under any pressure refuses new users | On a full backplane taps sent them to idle relays, which do not ration: 1.4 pages a second with 60 relays | The backplane is no load of the shard's |
| A shard refuses new users as soon as its large seats are nearly gone | That happens for a moment in every surge. With 60 relays the median page took 4 s and others a minute | Only once the pressure has outlasted a turn. A longer line also grows its seats faster. Together: median 26 s, and 7.7 pages a second in place of 5.5, with the last row below |
| A turn ends after 1.5 s with no bytes | It ended just as the next page had started a dozen flows | Starting flows counts as use |
| A mean pressure of 0.75 | 18% of flows lost their race, against 11% at 0.5. Lag samples are cut at 10 ms, so a mean of 3 ms is a shard that is far behind for a third of the time | 0.55 |
| A turn spends as usual | 4.3 pages a second on the slow relay. With cover 2 and 3 times as dear 5.2 and 5.9, and a page's turn took 2.1 s in all three. With a surcharge on light visits and the lower target, 6.5 to 6.8 | Three times, and the surcharge |

That last rule pays for the waiting users' chats and listening. Without it the slow relay carried less at ten times its load than at its peak of 6.0.

## Deleted

The limit of four flows, the forecast of newcomers' load, the 5 s memory of a shortage, and the refusal of new users at 80% busy or half the memory. The client's back-off stays: refusals before a tunnel exists, and lost races, still need it.

Successors are not packed: one is chosen among the shards heard in the last 30 ms, and a dead shard's flows are best spread thin.

## Missed

On a full backplane three relays keep 86% and 75% of their peak at three and ten times the load, against a target of 90%. The likely cause is the listening visits of the hundreds who wait, which was not measured apart.
With 60 relays a tenfold surge collapsed ([bug 590](../bugs/fixed/0590-a-surge-spreads-over-idle-shards.md)).

## Damping

That guess was wrong: listening takes about 4% of the link. The large seats swung between 20 and 90 every 20 s, where 50 fit. A link shows no queue until it is nearly full, and a turn's load comes seconds late.
Pages a second with 3 relays and 400 users, where the peak is 11.0 to 11.4:

| Gain near a full load | Seats for each taken one | Severe after, s | No turn above | Other | Seed 1 | Seed 2 |
|---|---|---|---|---|---|---|
| 1 | 1.2 | 1.2 | 1.25 | | | 9.1 |
| 1 | 1.05 | 3 | 0.7 | Pace 1.15 | | 8.4 |
| 0.25 | 1.2 | 1.2 | 1.25 | | | 9.4 |
| 0.25 | 1.2 | 2.4 | 1.25 | | 9.2 | 9.8 |
| 0.25 | 1.2 | 2.4 | 0.8 | Pace 1.15 | 7.7 | 10.7 |
| 0.15 | 1.2 | 3.6 | 1.25 | From here on a peak counts as 0.6 at most. Fall 0.2 | 10.0 | 10.6 |
| 0.3 | 1.4 | 3.6 | 1.25 | Pace 1.15 | 9.2 | 10.1 |
| 0.25 | 1.2 | 3.6 | 1.6 | | 10.3 | 10.7 |
| 0.25 | 1.6 | 3.6 | 0.9 | | 10.6 | 10.6 |

The last was taken, with 1 for 0.9 and 0.55 for 0.6. Seed 3, which had no part in the choice, then gave 10.6, and 120 users got 11.2 on seed 2. The slow relay gave 8.0, against 7.9.
But three unit tests showed it too slow under a lasting pressure. So that, and 30 s without an overload, restore the whole gain, and severe is 3 s.

At ten times the load the p99 of a turn rose from about 8 s to 11 s. That figure includes a refused newcomer's search for its first tunnel. Without the search it was 3.9 s, against a light load's 1.9 s. The benchmark prints both.

## A real shard: turns for everyone first

Past its capacity a real shard carried less than 0.4.0 did. The guess was the target of 0.55, or the pace of turns. A trace of each two seconds showed otherwise: handoffs fell from 346 to 158 a second when pages stopped arriving, though the line was as long.
Each page spends about five flows on its small seat, on a handshake and a first request that look like a chat's, before it stands in line. A flow costs the shard about 1.3 ms whatever it carries, which the simulator's relays understate.
So once a burst had started the rationing, capacity fell below the load and the line never emptied. It happened at 30 pages a second on a shard that carries 30.

`./run bench relay --only pages --taps 2 --seed 759957` on an EPYC with a noisy host, plain builds, one run for each figure:

| Design | Offered | Carried | Flows left plain |
|---|---|---|---|
| A line after 0.6 s | 38 | 23.6 | 2% |
| The same, with a target of 1; and with no pace | 38 | 24.8; 26.5 | 12%; 6% |
| No seats | 38 | 28.0 | 38% |
| A line after 0.6 s, on another machine | 42; 55 | 20.9, 21.7; 14.9 | 11%; 26% |
| **Turns for everyone, and a line after 3 s more of lag** | 42; 55 | 28.2, 27.9; 18.8 | 13 to 17%; 29% |

That mends the load near capacity. Far beyond it, while new pages keep arriving, their small seats still take most of the shard: [bug 700](../bugs/fixed/0700-small-seats-crowd-out-turns.md).

## Fresh seeds, and the way back from an overload

After the damping the crisis gave 5.4 pages a second, where it had given 77. Its users arrive at thirty times the stated rate, which leaves a quarter of a seat. A trace then showed 26 s with no pressure, in which the seats grew from 1 to 14.
The wait between two turns was fixed when the first began, at 15 s or more, and the overload's long turns went on setting the pace. Now the pace follows the present number of seats, and counts a turn as 4 s at most.
In the unit test's model 56 of about 85 seats are back after 15 s. To forget old turns faster was tried first, and gave 2.
The crisis then gave 53 pages a second on a new seed, with 6 failed, and 98.5% of its lines within 5 s. Turns for everyone had come in between, so that gain is not this change's alone.

| Pages a second, against the peak: at 3 times the users; at 10 | Seed 41, at f1aebd9 | Seed 42, with this change |
|---|---|---|
| `backplane` | 97%; 100% | 100%; **89%** |
| `many-relays` | 100%; 97% | 97%; 100% |
| `time` | 100%; **88%** | 100%; **56%** |

The last miss comes with its seed. That run carried 6.3 pages a second with the limit of 4 s, 6.2 without it, and 5.9 before turns for everyone; seed 41 gave 7.8 and 8.1. In a trace the shard was 50 to 100% busy with 27 to 40 turns, and a page took 13 flows; why so many was not traced.
In three of four builds that seed also had 1 to 11 streams dialled a second time before their first byte, which the judge counts against P2 where no flow of that user was refused. No byte went twice.

That was the judge's mistake: it learned of a refusal only when the plain visit ended, and the client acts on the decoy's first answer. A trace at 5c2af94f, with 75 users and seed 42, showed this order in both pages that it had blamed:

| Seconds | User 70 |
|---|---|
| 45.031 | Opens four streams |
| 45.199 | The decoy answers its flow, so the relay seems dead |
| 45.365 | A new tunnel greets, and the streams ask there too |
| 45.492 | A second dial, and the judge's verdict |
| 45.709 | The plain visit ends, and the judge hears of the refusal |

Now a refusal counts whenever the client program reads bytes of the decoy's page on a flow that was not handed off. The judge tells that from the bytes, where it had taken the client's word. Its checks of streams' bytes are unchanged.
The client needed no change. It writes nothing until one dial is confirmed, resets the other, and reads only the winner's bytes, also from a destination that speaks first.
