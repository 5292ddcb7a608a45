# Where the time goes when machines stall: after the cures

Subject: Scale, and versions compared

[0.6.0's run](stalls-of-060.md) has the method and the tables from before. **In short:** a stalled page now takes 1.1 to 1.4 times its calm time, and it took 1.7 to 6. No cure was enough alone.

## Each cure on real daemons

A quiet virtual machine with 32 AMD EPYC cores ran two labs of 16 side by side, at 10 pages a second, with a backplane of 8 ms, the libcurl persona and the unguided relay. Old and new ran in turn, on the seeds 61013, 62026 and 63039.
The new side was a trial build with switches, made before the [kept flights](../decisions/kept-flights.md) and the [detour](../decisions/detour.md) were merged, and without the [client's cures](../decisions/stalls-at-the-client.md). Each cell has one figure for each seed.

| Product | Calm: median, s | Relay stalled: median, s | Plain, % | Wire | Taps stalled: median, s | Plain, % | Wire |
|---|---|---|---|---|---|---|---|
| 0.6.0 | invalid, 2.93, 3.09 | 10.80, 7.57, 5.39 | 40, 41, 37 | 3.7, 3.1, 2.8 | invalid, 6.50, 5.31 | 32, 29 | 2.5, 2.5 |
| Bugs 5600 to 5602 mended | 3.07, 3.13, 2.99 | 5.73, 4.82, 4.64 | 39, 40, 36 | 3.2, 2.9, 2.7 | 4.73, 4.25, 4.14 | 23, 20, 14 | 2.4, 2.2, 2.0 |
| With the kept flight | | 4.41, 3.91, 4.33 | 26, 21, 21 | 2.5, 2.3, 2.3 | 4.37, 4.37, 4.14 | 13, 13, 10 | 2.1, 2.1, 2.0 |
| With the detour | | 4.52, 3.96, 3.79 | 22, 21, 19 | 2.3, 2.3, 2.2 | 4.31, 3.89, 4.19 | 11, 7, 8 | 2.0, 1.9, 1.9 |
| With both | 3.19, 2.93, 2.89 | 3.92, 3.51, 3.53 | 0.8, 1.2, 0.8 | 1.8, 1.8, 1.8 | 3.58, 3.33, 3.58 | 0, 0, 0.1 | 1.8, 1.8, 1.8 |

With both, a page takes 1.23, 1.20 and 1.22 times its calm time with the relay stalled, and 1.12, 1.14 and 1.24 with the taps stalled. The target is 1.4 and the aim 1.25. No page failed on the new side, and 0.6.0 left up to three of 160 unfinished.

Two of 0.6.0's runs were invalid, since the machine's own host held its cores up for a while. Its stalled relay on the second seed lost 12 frames in the rig ([bug 6223](../bugs/open/6223-the-rig-can-still-lose-a-taps-frames.md)), and is invalid too. All 30 runs of the new side were valid.

## The simulator, seed 48113

This is the merged code. 0.6.0 carried 13.8 pages a second on this seed, at 14.8 s.

| Seconds: median; 90%; 99% | cells, calm | cells |
| --- | --- | --- |
| First connection | 0.50; 0.66; 0.81 | 0.62; 0.79; 1.16 |
| Document | 0.29; 0.52; 0.82 | 0.33; 0.59; 0.87 |
| All that it names | 1.95; 6.14; 10.86 | 2.84; 7.35; 13.98 |
| Whole page | 2.80; 7.05; 12.07 | 3.89; 8.51; 15.02 |
| Whole page, with those that failed | 2.80; 7.05; 12.07 | 3.89; 8.51; 15.02 |
| The limit | 0.60; 1.31; 3.25 | 0.60; 1.31; 3.25 |

| A typical page | cells, calm | cells |
| --- | --- | --- |
| Seconds | 2.82 | 3.89 |
| Waiting for a tunnel | 0.00 | 0.00 |
| Waiting for the user's link | 0.09 | 0.09 |
| Waiting for a turn, under rationing | 0.00 | 0.00 |
| Waiting for room downward, with a flow on its way | 0.75 | 0.86 |
| Waiting for room downward, with none | 1.01 | 1.83 |
| Waiting for room upward | 0.41 | 0.42 |
| Waiting for paths, queues and the origin | 0.55 | 0.69 |
| The limit | 0.65 | 0.61 |
| MB that came | 1.0 | 1.1 |
| Failed | 0 of 95 | 0 of 95 |

| The slowest 1% | cells, calm | cells |
| --- | --- | --- |
| Seconds | 18.80 | 25.05 |
| Waiting for a tunnel | 0.00 | 0.00 |
| Waiting for the user's link | 2.61 | 3.38 |
| Waiting for a turn, under rationing | 0.00 | 0.00 |
| Waiting for room downward, with a flow on its way | 6.36 | 7.87 |
| Waiting for room downward, with none | 8.62 | 12.21 |
| Waiting for room upward | 0.60 | 0.55 |
| Waiting for paths, queues and the origin | 0.61 | 1.03 |
| The limit | 6.42 | 5.72 |
| MB that came | 25.2 | 25.2 |
| Failed | 0 of 5 | 0 of 5 |

| The station | cells, calm | cells |
| --- | --- | --- |
| Pages a second: offered; carried | 30; 28.6 | 30; 28.2 |
| Computing in shards: cores; ms a page | 0.64; 22 | 0.69; 24 |
| Shards that ration, % | 0 | 0 |

| Causes of plain flows | cells, calm | cells |
| --- | --- | --- |
| All flows | 5289 | 4939 |
| Plain, % | 0.3 | 0.9 |
| `no relay was told` | 0.3 |  |
| `watch_late` |  | 0.6 |
| `decoy_answered` |  | 0.2 |
| `no_offer` |  | 0.0 |

**Why the last were last.** Stalled or not, they are pages of 25 MB. Under 0.6.0 they were small pages that failed.

**What stands in the way** of the aim of 1.3 here: the ratio is 1.39, and was 1.37 and 1.44 on two other seeds. Of the 1.07 s that a typical page loses, 0.82 is waiting for room downward with no flow on its way, though under 1% stay plain. Why the client opens none then was not traced.
With stalls of 200 ms, which the race cannot bridge, pages still take 1.2 to 4.1 times as long in the client's model. [Real hosts](cells-under-stalls.md) did not stall for that long.
