# Where the time goes when machines stall: 0.6.0

Subject: Scale, and versions compared

The product is 3222be88 in every run, by `REFRACT_PRODUCT`, with the unguided relay and the libcurl persona. The bed is that of 4157f957. [The decision](../decisions/stalls-bed.md) says how it stalls a machine, and [the lab's reference](../../docs/reference/lab.md#the-benchmark) what each row means.

**In short.** Nothing is busy. A stalled station's pages wait for room downward, which is cover that the relay withholds while it rations, or that a plain flow never brought. A page costs the shard 20 to 75 ms, and takes seconds.

| Case | Seeds | Against calm | Carried | Plain, % | Must |
|---|---|---|---|---|---|
| Cells, simulated, at 30 | 1, 48113, 90527, 33871 | 6.1, 5.3, 5.5, 5.5 | 12.9, 13.8, 15.9, 13.6 | 39, 39, 38, 40 | 2, and 27 carried |
| Relay stalled, at 10 | 434527; 890347 **invalid** | 2.5; 4.3 | 6.8; 4.0 | 34; 43 | 1.4 |
| Taps stalled, at 10 | 434527, 890347, both **invalid** | 1.8, 1.6 | 8.6, 8.3 | 28, 29 | 1.4 |
| Near decoy, at 30 | 567757, 309787; 767137 **invalid** | | 26.5, 26.8; 23.6 | 1.1, 2.3; 11.6 | 1% plain |

The invalid runs lost 138 to 14,000 frames, probably because the bed then had one ring for all of a tap's cores. That was changed afterwards, with a small loss left (bug 6223), and these cases have not been run at full size since.

## The simulator, seed 48113

The limit is the page's round trips, and its bytes at the rate of the user's link. Sending is the row for that link, and the rest is waiting. `no relay was told` is flows opened less flows decided, so it also has those that were under way at the end.

| Seconds: median; 90%; 99% | cells, calm | cells |
| --- | --- | --- |
| First connection | 0.51; 0.66; 0.87 | 1.18; 5.32; 15.24 |
| Document | 0.28; 0.53; 0.86 | 0.96; 3.23; 10.93 |
| All that it names | 1.93; 6.86; 14.15 | 10.22; 29.34; 49.84 |
| Whole page | 2.80; 7.74; 15.04 | 14.57; 35.02; 56.19 |
| Whole page, with those that failed | 2.80; 7.74; 15.04 | 14.80; 37.86; inf |
| The limit | 0.60; 1.31; 3.25 | 0.60; 1.31; 3.25 |

| A typical page | cells, calm | cells |
| --- | --- | --- |
| Seconds | 2.82 | 14.86 |
| Waiting for a tunnel | 0.00 | 0.11 |
| Waiting for the user's link | 0.08 | 0.12 |
| Waiting for a turn, under rationing | 0.00 | 2.49 |
| Waiting for room downward, with a flow on its way | 0.72 | 3.45 |
| Waiting for room downward, with none | 1.07 | 7.34 |
| Waiting for room upward | 0.41 | 0.93 |
| Waiting for paths, queues and the origin | 0.55 | 0.43 |
| The limit | 0.63 | 0.71 |
| MB that came | 0.9 | 1.2 |
| Failed | 0 of 95 | 0 of 95 |

| The slowest 1% | cells, calm | cells |
| --- | --- | --- |
| Seconds | 22.34 | 60.00 |
| Waiting for a tunnel | 0.00 | 0.42 |
| Waiting for the user's link | 1.98 | 0.17 |
| Waiting for a turn, under rationing | 0.00 | 9.24 |
| Waiting for room downward, with a flow on its way | 8.74 | 11.60 |
| Waiting for room downward, with none | 10.68 | 37.56 |
| Waiting for room upward | 0.39 | 0.17 |
| Waiting for paths, queues and the origin | 0.56 | 0.85 |
| The limit | 6.35 | 1.82 |
| MB that came | 25.2 | 4.7 |
| Failed | 0 of 5 | 5 of 5 |

| The station | cells, calm | cells |
| --- | --- | --- |
| Pages a second: offered; carried | 30; 28.6 | 30; 13.8 |
| Computing in shards: cores; ms a page | 0.63; 22 | 0.48; 35 |
| Shards that ration, % | 0 | 100 |

| Causes of plain flows | cells, calm | cells |
| --- | --- | --- |
| All flows | 5289 | 5247 |
| Plain, % | 0.7 | 39.2 |
| `no relay was told` | 0.7 | 0.7 |
| `watch_late` |  | 18.5 |
| `decoy_answered` |  | 12.5 |
| `no_gate` |  | 7.5 |
| `decoy_silent` |  | 0.1 |

**Why the last were last.** When calm, they are large: 25 MB, with a limit of 6 s. When stalled they are not: their limit is under 2 s, and they failed after waiting 49 s for room and 9 s for a turn. Every shard rationed all the time, while 16% busy with work.

## Real daemons

A virtual machine with 32 AMD EPYC cores and Linux 6.18, which ran nothing else. Its host was not calm: its cores waited for the host's for 21 to 185 s in all in each run of one to four minutes.
The first three columns are seed 434527, with a backplane of 8 ms. The last is seed 567757. The limit is the same page's direct load. Waits are in the client's view, so sending is part of "room downward".

| Seconds: median; 90%; 99% | Calm | Relay stalled | Taps stalled (invalid) | Near decoy |
|---|---|---|---|---|
| First connection | 0.63; 0.78; 0.87 | 0.72; 0.97; 2.15 | 0.81; 1.47; 2.48 | 0.64; 0.80; 0.93 |
| Document | 0.30; 0.60; 0.78 | 0.41; 0.88; 1.64 | 0.41; 0.73; 1.16 | 0.32; 0.63; 1.15 |
| All that it names | 2.00; 7.08; 13.76 | 6.39; 18.52; 41.36 | 4.25; 9.41; 20.21 | 3.02; 9.32; 15.63 |
| Whole page, with those that failed | 3.09; 8.19; 14.82 | 7.74; 20.16; inf | 5.65; 10.61; 21.74 | 4.02; 10.36; 16.32 |
| The limit | 1.74; 4.84; 26.16 | 1.71; 4.90; 26.43 | 1.69; 4.99; 27.02 | 1.59; 5.16; 23.06 |

| Seconds: a typical page; the slowest 1% | Calm | Relay stalled | Taps stalled (invalid) | Near decoy |
|---|---|---|---|---|
| In all | 3.09; 15.04 | 8.05; unfinished | 5.74; 22.94 | 4.10; 18.40 |
| A tunnel | 0; 0 | 0.04 | 0.13; 0.15 | 0; 0 |
| A turn, under rationing | 0; 0 | 0.83 | 0; 0 | 0; 0 |
| Room downward, with a flow on its way | 0.65; 5.70 | 1.50 | 1.05; 6.00 | 0.44; 5.18 |
| Room downward, with none | 1.28; 8.11 | 4.38 | 2.87; 12.29 | 2.55; 11.75 |
| Room upward | 0.58; 0.67 | 0.81 | 0.71; 1.06 | 0.58; 1.03 |
| Paths, queues and the origin | 0.58; 0.57 | 0.50 | 0.98; 3.43 | 0.54; 0.45 |
| The limit | 2.02; 19.94 | 2.09; 5.11 | 1.86; 16.67 | 1.84; 31.97 |
| MB that came | 1.0; 20.3 | 1.4 | 1.6; 17.0 | 0.9; 20.1 |

| The station | Calm | Relay stalled | Taps stalled (invalid) | Near decoy |
|---|---|---|---|---|
| Pages a second: offered; carried | 10; 9.9 | 10; 6.8 | 10; 8.6 | 30; 26.5 |
| The shard's core: busy; ms a page | 0.64; 64 | 0.51; 75 | 0.61; 71 | 0.91; 34 |
| The taps' cores: busy; ms a page | 0.89; 89 | 1.04; 154 | 0.93; 108 | 1.33; 50 |
| The shard rationed, % of the time | 0 | 45 | 0 | 0 |
| Wire bytes for each useful one | 1.86 | 3.34 | 2.65 | 1.71 |
| Plain flows, % | 0.2 | 33.8 | 28.3 | 1.1 |
| `watch_late` | 0.1 | 17.5 | 7.3 | 0.3 |
| `decoy_answered` | 0.1 | 16.2 | 6.8 | 0.1 |
| `no_gate` | | | 14.0 | |
| `overloaded` | | | | 0.8 |

**Why the last were last.** They are pages of about 20 MB, which take as long directly. With the relay stalled, the last two of 160 never ended, though their limit was 5 s. An unfinished page reports no waits.

## What the next measurement must mind

- **The near decoy did not show bug 5600 on that machine.** `watch_late` was 0.2 to 1.0%, where the tester saw 6 to 14% on Linux 7.3. The target was missed by `overloaded` instead: the unguided shard was 91 to 95% busy. The kernel, the seeds' other decoys and this bed's unpolled `west` and `east` all differ from the tester's, and were not told apart. On Linux 7.3 this bed does show it: the tester's seed 418207 gave 13.2% `watch_late` at 6 pages a second, on six busy cores, in a run that lost 33 frames ([bug 6223](../bugs/open/6223-the-rig-can-still-lose-a-taps-frames.md)).
- **A seed's decoys move the calm run.** With 8 ms of backplane, seed 890347 left 5.8% of flows `watch_late` and carried 4.7 wire bytes for each useful one with no stall at all. Compare old and new on the same seeds.
- This bed's stalls cost more than the tester's hog: 34% plain against 16 to 19% for a stalled relay. The seeds differ too.
