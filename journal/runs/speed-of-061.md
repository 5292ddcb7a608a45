# The speed of 0.6.1, against 0.6.0

Subject: Scale, and versions compared

*Old* is 3222be88 and *new* is 8435999f, both with the guided relay. A few fixes to the relay's admission and to uploads came later, and are not in these runs.
The machine was a virtual one with 32 AMD EPYC cores, no IFMA and Linux 6.18.44, which ran nothing else. The seeds had not been used before.

**Its host was very busy for the first half.** It withheld up to 16 of the 32 cores, by a different amount in each run. That spoiled all the runs of calm pages, and most of those with a near decoy. They are listed all the same.

| Case | Old | New | Must | Runs that count |
|---|---|---|---|---|
| Calm pages on a core, [unguided](#calm-pages-again) | 28.8; 27.9 | 29.0; 25.4 | No fewer | Two of three on each side |
| Near decoy: plain flows | 0.61% | 0.11% | 1% | One of three |
| The classifier, short stalls | 72.4% | 70.5% | No worse | One of three |
| The classifier, Cells' stalls | 96.4% | 61.7% | No worse | One of two, nearly |
| The tap's added delay at p99 | 42 to 43 µs | 42 to 44 µs | 50 | Two of three |
| Ten times a shard's users, against its peak | 38% | 74% | 60% | One, the only one |
| Cells: pages a second; median against calm | 12 to 14; 5.3 to 5.9 | 28 to 30; 1.4 | 27; 2 | Three of three |

The old product ran on the new one's bed, by `REFRACT_PRODUCT`, except in the tap's standard trace. To compile the simulator around it, `bench/design_load/crowd.hpp` had to include `<utility>`.

## Calm pages, and a near decoy

These are the steps of `./run bench relay --only pages --taps 2 --rates 30 --seed N` and `./run bench stalls --only near --seed N`. Each had the machine alone, old first and then new.
A run is invalid if the rig lost a frame, or its links were over 10 ms late at p99. Median and p99 are against direct loads.

| Calm: seed | | Cores withheld | Frames lost | Links late, ms | Carried | Failed | Median | p99 | Wire | Plain, % | Shard's core |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 714233 | Old, **invalid** | 0.5 | 103 | 1 | 29.4 | 0 | 1.84 | 0.43 | 1.80 | 0 | 0.91 |
| | New, **invalid** | 15.9 | 76,250 | 33 | 6.6 | 359 | inf | inf | 3.29 | 24.4 | 0.84 |
| 825871 | Old, **invalid** | 8.6 | 39,877 | 16 | 17.7 | 0 | 8.20 | 1.31 | 2.04 | 11.9 | 0.86 |
| | New, **invalid** | 7.8 | 46,865 | 33 | 19.3 | 0 | 6.27 | 1.16 | 2.04 | 13.8 | 0.90 |
| 936419 | Old, **invalid** | 3.8 | 1,182 | 2 | 27.5 | 0 | 2.35 | 0.68 | 1.76 | 0.3 | 0.89 |
| | New, **invalid** | 9.0 | 18,109 | 8 | 18.7 | 1 | 6.19 | 1.21 | 1.98 | 14.0 | 0.91 |

| Near: seed | | Cores withheld | Frames lost | Links late, ms | Carried | Failed | Median | p99 | Wire | Plain, % | Shard's core |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 714233 | Old, **invalid** | 15.7 | 13,488 | 524 | 1.7 | 79 | 20.4 | inf | 3.99 | 43.1 | 0.75 |
| | New, **invalid** | 10.2 | 571 | 8 | 19.7 | 0 | 5.28 | 0.57 | 1.90 | 11.6 | 0.90 |
| 825871 | Old, **invalid** | 9.6 | 1,833 | 16 | 12.2 | 0 | 11.2 | 1.57 | 2.26 | 19.2 | 0.86 |
| | New, on a busy host | 3.6 | 0 | 2 | 25.1 | 0 | 3.04 | 0.72 | 1.83 | **3.3** | 0.92 |
| 936419 | Old | 0 | 0 | 1 | 29.4 | 0 | 1.72 | 0.73 | 1.91 | 0.61 | 0.78 |
| | New | 0 | 0 | 1 | 29.4 | 0 | 1.65 | 0.61 | 1.91 | 0.11 | 0.83 |

- **Whether a core still carries 28 calm pages is not shown by these runs of `bench relay`.** New did worse in two pairs of three, and in both the host withheld far more from it. Where both lost about 8 cores, they did alike.
- The nearest evidence is the last pair, which is the same load on one shard with no time withheld. Both carried 29.4 pages a second within all three limits. The new shard was 6% busier.
- Wherever over 1% of flows stayed plain, most were `overloaded`. That includes the new run with 3.3%, which the rig's rules do not call invalid.
- In the calm pair, old's plain flows were `watch_late`, and new's `decoy_answered`. Old met the target too, so that run does not show bug 5600 at its full size.

### Calm pages again

The host was calm this time, but the relay was the unguided one on both sides, so 30 pages a second nearly fill it. New is a01a2f7c.

| Seed | | Carried | Failed | Median | Wire | Plain, % | Packets late, % | Shard's core |
|---|---|---|---|---|---|---|---|---|
| 471117 | Old, **invalid**: 128 frames lost | 22.3 | 0 | 3.56 | 2.21 | 22.8 | 30 | 0.94 |
| | New | 29.0 | 0 | 1.66 | 1.85 | 0 | 6 | 0.86 |
| 472234 | Old | 28.8 | 1 | 1.77 | 1.93 | 0 | 4 | 0.83 |
| | New | 25.4 | 0 | **2.08** | 1.82 | 2.1 | 12 | 0.89 |
| 473351 | Old | 27.9 | 0 | 1.93 | 1.84 | 0 | 6 | 0.85 |
| | New, **invalid**: 56 frames lost | 27.6 | 0 | **2.04** | 1.82 | 1.4 | 16 | 0.90 |

**"No fewer" is not shown, and new is probably a little worse.** It won on one seed and lost on two. On those two its shard was 6 to 7% busier, as in the calm pair above, and on one it refused 2% of flows as `overloaded`. Which change costs that was not traced.

## The classifier under stalls

```sh
./run bench classifier --quick --seconds 90 --against OLD --seed N --stalls relays taps --stall-ms 10 --stall-share 0.1
./run bench classifier --quick --seconds 90 --against OLD --seed N --stalls relays --stall-ms 40 --stall-share 0.3 --backplane-ms 8
```

The first has short stalls, and the second Cells'. Old and new recorded at once, on 16 cores each. The benchmark allows 1% of frames to be over 0.5 ms late, and the hosts' cores to be 60% busy. Each cell is old; new.

| Stalls | Seed | Late frames, % | Cores busy, % | Refracted: accuracy, % | Test flows | Caught at 0.1% false alarms, % | 20 pooled, % | Fallback: accuracy, % (test flows) | Median page, s |
|---|---|---|---|---|---|---|---|---|---|
| Short | 714233, **invalid** | 36; 35 | 73; 74 | 81.8; 76.7 | 314; 270 | 37; 24 | 100; 100 | 82 (96); 54 (24) | 4.3; 4.2 |
| | 825871 | 0.9; 0.8 | 40; 38 | 72.4; 70.5 | 434; 430 | 6.0; 7.4 | 100; 94 | 63 (48); too few | 3.2; 3.3 |
| | 936419, just over | 1.6; 1.7 | 43; 43 | 65.8; 65.7 | 380; 362 | 8.4; 9.9 | 100; 94 | Too few | 2.8; 3.4 |
| Cells' | 714233, **invalid** | 24; 25 | 66; 65 | 97.2; 96.3 | 422; 374 | 35; **90** | 100; 100 | 62 (258); 60 (20) | 8.2; 3.3 |
| | 825871, new just over | 0.9; 1.7 | 43; 38 | 96.4; 61.7 | 362; 386 | 91; 23 | 100; 79 | 53 (250); 55 (42) | 6.0; 3.3 |

New's accuracy on refracted flows was no higher in any pair. With about 400 test flows a score's standard error is over 2 points, so a loss of a few points would not show.
At 0.1% false alarms, which so few flows measure badly, new was caught more often in three pairs of five. Every score is far above P5's 52%. Why new scored 96% on one seed and 62% on the other was not traced; the host was busy in the first.

## The tap

`./run bench tap --only standard against_bare_redirect --rounds 2 --seed N` in each checkout, alone on the machine. The last pair is `--only standard --trace flights`.

| Seed | | p99 added; worst round, µs | The rig alone, µs | Gbps; flat out | Tags found, % | One core against bare XDP: all to decoys; none | Mpps: all to decoys; none; bare |
|---|---|---|---|---|---|---|---|
| 714233 | Old, **invalid** | 76.6; 85.7 | 60.8 | 39.1; 50.2 | 93.9 | 0.62; 0.76 | 0.59; 0.72; 0.95 |
| | New, **invalid** | 76.1; 84.5 | 64.6 | 38.6; 37.5 | 98.5 | 0.67; 0.76 | 0.66; 0.75; 0.99 |
| 825871 | Old | 42.7; 43.1 | 37.2 | 40.4; 50.3 | 100 | **0.82**; 1.00 | 0.87; 1.08; 1.07 |
| | New | 41.8; 43.8 | 41.3 | 40.4; 50.7 | 100 | **0.72**; 0.87 | 0.89; 1.07; 1.23 |
| 936419 | Old | 41.8; 42.3 | 37.8 | 40.4; 46.8 | 100 | **0.70**; **0.81** | 0.92; 1.07; 1.32 |
| | New | 44.5; 45.0 | 36.0 | 40.4; 54.9 | 100 | 0.87; 0.98 | 0.96; 1.08; 1.10 |
| 714233, flights | Old | 40.9; 41.1 | 36.6 | 40.4; 54.0 | 100 | | |
| | New | 44.9; 46.4 | 44.1 | 40.4; 50.6 | 100 | | |

No frame was harmed. The first pair is invalid because the rig alone took over 50 µs. The bold ratios miss the target of 0.85. They move mostly with bare XDP's own rate, and the new tap's rates are those of the old.

## Ten times a shard's users

`./run bench surge --users 36 --speed 0.14 --patience 120 --seed 714233`, with `--loads 10 --seconds 200` on seven cores, and with `--loads 3 --seconds 100` on six for the peak. They ran side by side, beside the simulator, while the host was calm. There was time for one seed only.

| | Pages a second | Their median, s | Ended in an error | Given up | Chats admitted | Lines within 5 s, % | Plain, % |
|---|---|---|---|---|---|---|---|
| Old, 3 times | 2.98 | 31 | 0 | 0 | 14 of 14 | 100 | 0.6 |
| New, 3 times | 2.80 | 35 | 0 | 0 | 14 of 14 | 100 | 0.8 |
| Old, 10 times | 1.13 | 46 | 0 | 256 | 45 of 45 | 99.8 | 3.0 |
| New, 10 times | 2.08 | 105 | 1 | 118 | 45 of 45 | 99.8 | 3.2 |

New carried 74% of its own peak, and 70% of old's. Old carried 38%. New's pages took 105 s of the 120 allowed, so users with less patience would get fewer. The peak is that of the one lighter load, and a still lighter one may carry more.

## Cells, in the simulator

`./run bench stalls --only cells --seed N`, at 30 pages a second. Each cell is calm; stalled.

| Seed | | Carried | Median, s | Against calm | p99, s | Failed | Plain, % | Shards that ration, % | Wire |
|---|---|---|---|---|---|---|---|---|---|
| 714233 | Old | 28.8; 12.5 | 2.73; 14.46 | 5.30 | 15.9; inf | 0; 14 | 0.7; 40.3 | 0; 100 | 1.82; 2.22 |
| | New | 29.2; 29.0 | 2.67; 3.68 | 1.38 | 14.5; 18.9 | 0; 0 | 0.5; 1.6 | 0; 0 | 1.82; 1.73 |
| 825871 | Old | 29.8; 14.2 | 2.64; 15.59 | 5.91 | 16.6; inf | 0; 18 | 0.4; 41.8 | 0; 100 | 1.86; 2.23 |
| | New | 30.1; 29.7 | 2.70; 3.76 | 1.39 | 12.2; 15.8 | 0; 0 | 0.3; 1.5 | 0; 0 | 1.87; 1.78 |
| 936419 | Old | 28.9; 12.3 | 2.79; 15.10 | 5.41 | 14.0; inf | 0; 12 | 0.1; 36.8 | 0; 100 | 1.89; 2.27 |
| | New | 28.8; 28.1 | 2.79; 3.86 | 1.38 | 12.4; 16.6 | 0; 0 | 0.2; 1.2 | 0; 0 | 1.89; 1.79 |

The aims of 1.3 times and 1% plain are missed. New's commonest cause of a plain flow is `watch_late`, with 0.7 to 1.0% of flows.

| A typical page, in seconds: the three seeds' range | Old, calm | New, calm | Old, stalled | New, stalled |
|---|---|---|---|---|
| In all | 2.66 to 2.80 | 2.69 to 2.82 | 14.60 to 15.52 | 3.70 to 3.89 |
| Waiting for a tunnel | 0 | 0 | 0.13 to 0.19 | 0 |
| The user's link | 0.05 to 0.08 | 0.06 to 0.07 | 0.09 to 0.12 | 0.07 to 0.09 |
| A turn, under rationing | 0 | 0 | 1.99 to 3.00 | 0 |
| Room downward, with a flow on its way | 0.65 to 0.79 | 0.66 to 0.76 | 3.08 to 3.40 | 0.80 to 0.90 |
| Room downward, with none | 1.00 to 1.02 | 1.01 to 1.03 | 7.03 to 8.46 | 1.60 to 1.78 |
| Room upward | 0.40 to 0.42 | 0.40 to 0.42 | 0.87 to 1.04 | 0.41 to 0.43 |
| Paths, queues and the origin | 0.51 to 0.56 | 0.53 to 0.56 | 0.38 to 0.53 | 0.73 to 0.75 |

Of the second that stalls still cost a page, about two thirds is a wait for room downward with no flow on its way.
