# Pages that wait cheaply, and relays whose time is withheld

Subject: Faults and overload

**Problem.** Three and ten times a station's users had run only in the simulator. `./run bench surge` runs them on real daemons: each user loads a page of 2 MB as Chromium and reads it for 4 s, and one in eight only chats.
On a quiet 32-core AMD EPYC VM one plain shard had a whole core (da02e7dd, seed 3822, 80 s each, one run):

| Users | Pages a second | Given up after 60 s; errors | Lines within 5 s | Large seats; in line |
|---|---|---|---|---|
| 250 | 28.0 | 0; 0 | 100% | No line |
| 750 | 20.0 | 45; 0 | 90% | 430; 100 |
| 2,500 | **6.4** | 1,526; 173 | 92% | 40; 2,200 |

At 750 the shard was seldom late, and a tenth of the flows had waited over 400 ms on the way to their decoy. So that row probably measures the rig, which has since become cheaper.
At 2,500 the line filled the shard: it took 350 flows a second with 40 turns.

All other runs here were on four cores of a busy Xeon. `--speed 0.14` leaves the relay that share of one core, in slices of 0.4 ms, so 30 to 36 users fill it at about 4 pages a second. Its speed varies with the machine's other load. Each figure is one run.

## What the line costs

A trace of each flow's purpose showed three things. A cost of 1.3 ms a flow and 5 ms a megabyte explains the shard's time in these runs to about a tenth.

1. A page is mostly small objects on several hosts, and each passed for a chat ([bug 700](../bugs/fixed/0700-small-seats-crowd-out-turns.md)). A waiting user started as many flows as one who chats.
2. A small seat chose visits by their bytes. A hello of 517 bytes took four or five of the lightest, and a document of 14 KB took eight.
3. Each user in line listens, at one flow in 17 s.

| 300 users, seed 3821; each row adds to the last | Pages a second | The line's flows a second: to carry; to listen | Lines within 5 s |
|---|---|---|---|
| Before, 100 s | 0.36 | 56; 15 | 87% |
| Streams that open in threes, or soon after a page, wait in the client. Their steps are paced by the line's length | 0.64 | 35; 19 | 99.5% |
| So do those that bring a document or follow one, and a flow is priced at 120 KB more | 1.32 | 21; 17 | 99.7% |
| **A waiting page buys only its handshakes.** 200 s, and 120 s of patience | 2.45 | 11; 16 | 99.9% |

The last row also ran longer, so its gain is not that rule's alone. By Little's law, ten times the users wait a minute even at the peak rate, and a patience of 60 s then throws begun pages away.
The second row disappointed since a surge's users are all new, and their pages open only one or two connections at a time.

A relay used to pass over a user with no stream, so it now goes by contact too. An older relay serves such a user once the streams are dialled, after 22 s.

**The cost.** A messenger that opens three connections at once, or within 45 s of a page, is taken for a page. Without a turn it connects in about a minute, and it is a chat again from its first typed line.

## The targets, on fresh seeds

| | Users | Pages a second | Lines within 5 s | Given up after 120 s |
|---|---|---|---|---|
| Time, seed 38271 | 36 | 3.5 | 100% | 0 |
| | 108 | **4.2**, the peak | 100% | 0 |
| | 360 | **0.57** | 99.8% | 257 |
| Seed 38274, 150 s | 300 | **2.0** | 99.3% | 97 |
| Seed 38271, `--max-tunnels 100`, 80 s | 360 | 3.4 | 97%, of the 16 chats in 45 that got in | 0; 649 were refused |
| 15 Mbit/s that ignore priority, 3 relays, seed 38273, 60 s | 12; 36; 120 | 1.1; 1.2; **0.63** | 100%; 100%; **85%** | The run was too short |

**Three times is met, and ten times is missed.** At 360 users listening, the chats and new users' first steps alone take about 45 flows a second, which is all that this shard can do.
No turn then comes, so no user becomes known as one who browses, and each new page pays its first steps again. Refused flows add second tunnels, which listen too: 455 for 360 users.
While everyone is admitted, 90% cannot be had: the chats of that crowd alone take a fifth to a quarter of the shard.

The second design refuses users instead, by `max_tunnels`. It kept 81% of the peak while its seats were still growing, and shut two chats in three out. It is not the default, since in a crisis messages come before pages.

Without priority a third of the flows lose their race at three times, and the rate holds. At ten times 120 users had 320 tunnels, since each lost race raises a doubt and a tunnel at another relay, and each tunnel listens.
That is the likeliest cause of what is left there; it was not measured apart. [Bug 680](../bugs/open/0680-too-many-shards-for-a-link.md) is unchanged.

| Simulator, ten times the users, seeds 42 to 44 | `time` | `backplane` |
|---|---|---|
| Before | 4.6, 5.9, 7.0 | 7.6, 6.8, 8.0 |
| These changes | 7.1, 7.1, 7.9 | 7.4, 7.4, 7.0 |
| And a full gain while seats are under 60% of their most (71092a79) | 7.1, 7.6, 7.9 | 7.9, 7.8, 8.1 |

The last was removed. It only shortens the way back from the first burst, and it moves the swings of [bug 762](../bugs/open/0762-seats-swing.md) without ending them.
Where bytes are what is short, the dearer flow loses a little: 8.5 pages a second against 9.1 at three times on `backplane`, and 9.7 against 10.5 without priority.

**The simulator's crisis collapses at small sizes, before and after.** `--only crisis --online N --seed 38275` slows four shards in proportion. The full size was not run again. [Bug 3830](../bugs/fixed/3830-chats-on-heavy-decoys-fill-the-backplane.md) has the cause.

| Online | Lines within 5 s: before; after | Pages a second | Streams that failed unconfirmed, which the judge counts |
|---|---|---|---|
| 1,000 | 47%; 64% | 0.5; 0.2 | 8; 0 |
| 2,000 | 51%; **39%** | 1.8; **0.5** | 16; **31** |

## Half full looked crowded

A shard with little to do wakes for each packet. One was busy for 62% of its time at about a quarter of the users that fill it, 78% at 55%, and 91% at 90%. Taps call a shard crowded from 80%, and see room only under 75%.
So in a station at half its load no relay had room for a starved one's users. A shard's load is now the cube of that share, which fits those three points. It was not run alone.
Users in a long line are also sent away when they ask or listen, since they no longer dial.

## Withheld time

| `./run bench peak --users 120 --rate 7 --faults stall --seed 3823` | Loaded after 10 s, to those wanted | Pages loaded again | p99 around it; calm |
|---|---|---|---|
| All 41 users move, and seats fall to a quarter | 103%, twice | 9, and 3 | 70 s and 69 s; 13 s and 12 s |
| **Lateness with time to spare takes no seat away** | 102% | 1 | 31 s; 12 s |

In the first row the pages that had begun waited a minute at an idle relay, since fewer turns cannot cure its lateness. What is left are its refusals: from 7 ms of lag it takes no flow.
They stay, since a censor can measure late packets. So a station whose relays are *all* stopped for 12 ms in every 20 carries next to nothing.
The first guess was that such a shard is mostly idle by its own measure. But oversleeping counts as busy, and it read 72 to 84%. A shard that its own work makes late reads over 90%.

On 20 machines, a relay whose host came to withhold 60% sent away 199 streams and users, and its flows fell from 452 to 60 in 30 s. Its 250 tunnels stayed in the gauge, since an idle one lasts 150 s.
A tester (a model) saw users go back to a starved relay as soon as one flow got through. A doubted tunnel now takes no more streams once another relay has confirmed one.

## A crash at 60% of capacity

`--users 300 --rate 16 --speed 0.3 --faults kill kill --seconds 25 --seed 3822`, on the quiet machine and before these changes. The capacity of 28 pages a second is scaled from the lone shard's.

| | From the crash |
|---|---|
| Streams get their errors, 36 chats | 3.8 s in the median, and 3.9 s at most |
| The user reloads | 4.8 s |
| A lost page has loaded, median of 89 | 13.4 s |
| Loaded from 10 s on | 116% of those wanted, with the backlog |
| Pages around it, against calm ones | Median 1.8 times; p99 21 s against 31 |

**Both targets are met,** though a calm p99 is a heavy page on a slow link, and so a weak yardstick. With `--full 0.6` at 4 pages a second it was 99%, and 31 s against 54. The earlier 84% had counted the line's flows against `max_flows`.
Of a lost page's time, 3.3 s are the wait that tells a crash from a pause, and 8.6 s its load, against 3.0 in a calm. Five seconds of a relay's pages come at once to survivors that are then 85% full, and in one round of two they rationed for 13 s. That was not shortened.

**Late errors.** [A record](../runs/record-after-the-warden.md) had 15 errors after 9 s or more, beside two starved relays. `--faults kill-beside-stalls` shows why: the survivors refused the probes for their lag.
With the earlier relay none of a dead one's chats was told within 5 s, and three after 15.7 s. A stalled shard now greets them: 15 of 15 within 4 s. The record's five errors of 5.3 s, beside a cut tap, were not reproduced.

**A loss of power** raised the users' and decoys' machines' load by 60% for as long as it lasted. A client tried every decoy in turn, once a second, with whole plain visits.
From 6 s on, if another relay serves, only the lightest keeps that pace. In the client's model heavy probes fell from 25 in 30 s to at most 4. It was not measured again on real daemons.

## Other checks

With `--queue-ms 10 --users 120 --rate 8 --seed 38272`, 14 of 4,483 flows stayed plain, or **0.3%**. A tester's six scripts for bugs 3200 to 3205 all passed at 51124b75, once each.
