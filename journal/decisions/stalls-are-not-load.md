# A host's stalls lose races, but they are not load

Subject: Faults and overload

## Problem

On a disturbed host the relay's pages took a third longer than with the relay of 5b999a08 ([bug 3801](../bugs/fixed/3801-pages-slow-more-on-a-disturbed-host.md)).
Three newer rules were suspected: that [lost races are pressure](room-elsewhere.md#late-handoffs-are-pressure), that taps' readings of queues are played, and that a stalled shard keeps rationing.

## The trace

[A patch](../prototypes/staged-stalls.patch) to 47fec380 stages stalls in the simulator, switches each suspect off, and prints the shard's gauges and races. Its stalls were also put into 5b999a08's simulator, whose clients are that commit's too.
One relay serves 40 users and is half busy (`--crowd --relays 1 --taps 2 --slowness 2`). Its host, the backplane and the links each stop by themselves, for about 40 ms in every 300.

| Seeds 1, 2 and 3 | Median page, s | Pages in 30 s | The shard |
|---|---|---|---|
| 5b999a08 | 1.8; 1.9; 2.2 | 256; 262; 226 | Never rations |
| 47fec380 | 3.3; 3.0; 6.4 | 201; 225; 147 | Rations throughout, a quarter busy |
| That, with no pressure from races (seed 1) | 1.7 | 313 | Never rations |
| **Now** | 1.7; 1.9; 2.0 | 313; 309; 288 | Gives everyone a turn for 3 s of one run |

Rationing won nothing back: in seed 1, a fifth of the races were lost with it and without it. Stalls of up to 15 ms lost too few to show a gap.

Real daemons agreed. The load is that of `bench relay --only pages`, at 9 pages a second on six cores of a busy machine. On each core a real-time thread took about 30 ms of every 300. The older relay ran with its own taps, in a lab of its own.

| Seed 39802, two runs each | Median against direct | Carried | Plain flows, % |
|---|---|---|---|
| 5b999a08 | 3.63; 3.69 | 7.4; 6.9 | 27; 29 |
| 47fec380 | 19.9; 18.4 | 0.3; 0.5 | 24; 26 |
| **Now** | 3.11; 3.45 | 7.5; 7.1 | 24; 26 |
| Now, with no queues played (one run) | 2.98 | 7.3 | 27 |
| With no stalls staged, one run: 5b999a08, and now | 1.82; 1.96 | 7.3; 7.7 | 16; 15 |

The second row is worse than the bug's report because those shards began to ration before any stall was staged, while users joined. In this lab most watches were 2 to 8 ms late at any load, and 12 to 25% of races were lost. They came at the scheduler's ticks, so the taps' daemons were probably waiting for their core.
That share counts as usual only after minutes. Meanwhile the seats fell below one, and they come back by a tenth a second. With seed 39801 the shard only gave everyone a turn, and the median was 5.35 times the direct one, against 3.14 with no pressure from races.

**Wrong guesses.** Playing queues cost no more than one run differs from the next, and nothing in the one simulated case tried. The rule for a stalled shard helps: with its host away for 35 ms in every 100, it carried 158 pages against 77 without, and 5b999a08's 86.

## Options

In a full link's queue, watch after watch is late. A stall's watches are all stored as it ends, and the next ones are prompt. So call a queue standing once every watch has been 10 ms late for 25 ms.
Of the races that a full backplane lost, 58 to 90% met such a queue. Of those that stalls lost, 0 to 8% did, in the simulator and in the lab. With 2 ms in place of 10, the lab's late taps passed for a queue, at 51 to 72%.

| Seeds 1, 2 and 3 | Stalls: median, s | A full backplane with no priority, 40 users: p99, s | Its pages |
|---|---|---|---|
| Before | 3.3; 3.0; 6.4 | 5.0; 4.2; 5.1 | 285; 291; 264 |
| No pressure from races | 1.7 | 11.3; 12.0; 13.7 | 263; 255; 229 |
| Tolerate a quarter, not a tenth | 1.7; 1.9; 2.1 | Not run. It only moves the fault to a worse host | |
| Count only losses that were 10 ms late | 2.8; 2.6; 7.3 | Not run | |
| Count only those in a standing queue | 1.7; 1.9; 1.9 | 10.6; 5.4; 9.3 | 281; 282; 256 |
| That, and tolerate 7% | Not run | 6.4; 4.9; 10.0 | 282; 283; 258 |
| **Count as before, up to three for each in a standing queue** | 1.7; 1.9; 2.0 | 5.8; 4.0; 5.3 | 284; 279; 254 |

A burst's first losses come before its queue has stood, so leaving them out reacts too late. With the last rule a full link reads as it did.

## Overload

`./run bench seats --seed 39803`, which the rule was not fitted to, gave these pages a second. With priority, the two stations that fill their backplane gave the same rates as before.

| Times the load | 1 | 3 | 10 | Failed pages, mostly at 28 |
|---|---|---|---|---|
| A slow shard: before; now | 6.25; 5.70 | 8.55; 8.63 | 6.68; 6.95 | 960; 876 |
| No priority, 3 relays | 9.25; 9.38 | 11.4; 11.3 | 8.13; 8.93 | 1,097; 796 |
| No priority, 60 relays | 8.00; 8.30 | 8.30; 8.08 | 4.08; 4.15 | 1,798; 1,625 |

With priority the judge counted two violations, both at 28 times the load. One was [bug 3980](../bugs/fixed/3980-a-tunnel-ends-during-a-claim.md). In the other, before and after, the full backplane of 60 relays dropped six tries of one flow in a row, and its client gave it up.
With no priority it counted 49 before and 37 now. Those that it printed were new streams that failed at their deadline of 45 s.

On real daemons, `bench surge --users 32 --loads 3 --seconds 70 --speed 0.14 --seed 39804` carried 2.43 pages a second before and 2.14 now, in one run each, with every line echoed in 5 s.
About 1% of races or fewer were lost in both, so the rule hardly acted. In the second, the shard's own lag refused 9% of the flows.

**The price.** One route group's queue is hidden by the others' prompt watches ([bug 3981](../bugs/fixed/3981-one-groups-queue-is-hidden.md)). A second reader, a model, saw that.
A bottleneck that drops watches but never queues them for 10 ms no longer shows here. On the backplane, the meter of its queue still counts each probe that is dropped. A tap with so short a buffer was not tried.
Seats still come back slowly after they have fallen while few users were busy.

## Lag that stands

That rule left two ways in ([bug 5601](../bugs/fixed/5601-a-shard-takes-stalls-for-load.md)). A stall counted as lag, and the stalls of a relay and of three taps followed each other closely enough to pass for one queue.
The rule is now the same for both: **a wait is load only while work keeps coming out late.**

- `Lag` takes the lesser of what two looks in a row see, over the time that the shard ran. A stall adds nothing by itself, and catching up counts in full.
- `StandingQueue` follows each leg to each tap by itself, from pings and tags. A leg has one machine at its end, so its stalls do not add up.

| Option | Verdict |
|---|---|
| No pressure while the shard is late but sleeps (the tester's patch) | Withheld time counts as busy, and a shard at half its load is 80% busy. So a stalled shard seems full at a third of its load, and is not forgiven. Not built again |
| Ask the kernel for the thread's processor time | A guest counts stolen time as its own unless its kernel is built otherwise. Not built |
| The least lag of an interval, as CoDel has it | A calm shard near its limit catches up between bursts, so it would refuse before it rations. Not built |
| Two looks, averaged over all time | The stalls diluted the lag, so a stalled shard reached 7 ms and refused every flow just as it began to ration |
| **Two looks, over the time that it ran** | Chosen |

| This change alone, against d3cbd2e1 | Before | After |
|---|---|---|
| Cells, seeds 7601 and 7602: pages a second of 30 | 12.1; 13.6 | 26.1; 27.4 |
| Median page, s | 15.6; 15.7 | 6.0; 6.0 |
| Failed pages | 19; 15 | 0; 1 |
| Real relay stalled, 10 pages a second, seed 7612: carried; median; rationing | 7.0; 8.0 s; 63% | 8.1; 6.7 s; 0 |
| Both real taps stalled, seed 7613. The rig's links were late in the second run | 3.3; 36.5 s; 78% | 4.9; 13.3 s; 0 |
| The relay stalled at 8, seed 7611, where neither rations (an earlier draft) | 6.3; 5.2 s | 6.0; 5.7 s |

The real runs are single ones on eight cores, beside compilers. About 40% of flows stay plain before and after, which is what remains of the slowdown.

| `refract-sim --crowd`, seed 7621: pages a second; failed; refused as `overloaded` | Before | After |
|---|---|---|
| A slow shard at its load | 5.9; 0; 165 | 6.0; 0; 180 |
| At three times | 8.8; 0; 278 | 8.4; 0; 54 |
| The same shard stalled, at its load | 3.0; 0; 29 | 2.8; 0; 12 |
| Stalled, at three times | 4.7; 22; 828 | 3.1; 0; 62 |
| A full backplane with no priority, at its load | 6.5; 0; 0 | 6.3; 0; 0 |
| At three times | 10.7; 0; 0 | 10.7; 0; 0 |

**The price.** A shard that is both stalled and overloaded carries fewer pages than it did when it forgave itself and refused flows instead. Catching up takes longer with every page, well before the shard is full, so the seats settle lower.
