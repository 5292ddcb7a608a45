# Real browsers, before and after the learned forecast

Subject: Scale, and versions compared

`./run bench pages --only browsers --held-out`, with the plain relay and the Chromium persona, on eight cores of a busy 32-core Xeon VM whose host withheld none. *Before* is 1f7e10b9, which schedules as 5b999a08 does.
*After* is 7a5b1229, with [the forecast](../decisions/page-forecast.md). Its first run lacked only that commit's own clause on frozen flows. Nothing was fitted to these pages or seeds.
Both versions played the same recordings of the five decoys, and the same survey.

## The good link

Seed 6201 ran the new programs first, and 6202 the old ones, with six users for each browser. Each row pools 96 loads, and none failed.

| Browser | Way | | Median, s | Against direct: both; each seed | Cold; cached, against direct | Slowest, s | MB | Flows |
|---|---|---|---|---|---|---|---|---|
| Chromium | Direct | | 1.03 | | 1.7 s; 0.7 s | 4.1 | 2.23 | |
| | Five | Before | 2.78 | 2.69; 2.21, 2.84 | 2.4; 2.3 | 13.0 | 4.59 | 13 |
| | | After | 1.84 | **1.78**; 1.55, 1.85 | 1.9; 2.0 | 6.6 | 4.63 | 14 |
| | Surveyed | Before | 3.01 | 2.92; 2.58, 2.99 | 2.8; 2.5 | 12.2 | 5.30 | 73 |
| | | After | 2.17 | **2.10**; 2.07, 2.14 | 2.3; 2.4 | 9.7 | 4.86 | 45 |
| Firefox | Direct | | 1.04 | | 1.6 s; 0.7 s | 3.9 | 2.25 | |
| | Five | Before | 2.34 | 2.25; 2.29, 2.20 | 2.2; 2.4 | 10.8 | 4.60 | 13 |
| | | After | 1.89 | **1.82**; 1.90, 1.74 | 1.7; 2.0 | 6.1 | 4.81 | 14 |
| | Surveyed | Before | 2.48 | 2.38; 2.46, 2.39 | 2.4; 2.5 | 7.8 | 5.40 | 66 |
| | | After | 2.28 | **2.19**; 2.27, 2.23 | 2.6; 2.1 | 9.1 | 5.08 | 46 |

The median falls between the cold pages and the cached ones, so it swings. The geometric mean fell by 25% and 18% on the five decoys. On surveyed sites it fell by 14% for Chromium, and **rose by 2% for Firefox,** whose gain went into fewer flows.

An earlier run of the old programs on the five decoys, with seed 6101, gave 2.65 and 2.17 times the direct time.

## The poor link

Seed 6201, with 16 loads a row. All five labs, and some lab tests, shared the cores. Each cell is before, and then after.

| | Direct, s | Median, s | Slowest, s | MB | Flows |
|---|---|---|---|---|---|
| Chromium, five | 9.7 | 8.7; 6.8 | 53; 63 | 4.6; 4.8 | 16; 16 |
| Chromium, surveyed | | 13.1; 11.5 | 65; 57 | 5.6; 4.7 | 79; 56 |
| Firefox, five | 11.3 | 7.6; 7.3 | 46; 50 | 4.3; 4.9 | 13; 15 |
| Firefox, surveyed | | 9.8; 8.7 | 64; 62 | 5.5; 5.2 | 88; 69 |

One load failed, and it was a direct one: after a page of 12 MB, an image was not in Firefox's cache. So that symptom, which the first run had too, needs no proxy.
Whether the request or the cache failed is not known, since the record did not keep the request. It now does.

## Other uses

One run each, old and new side by side on four cores each: `./run bench pages --beds symmetric --visits 120 --seed 6203`. Here *after* is 40a68868, which also [keeps downloads within a NAT's ports](../decisions/own-line.md).

| | Before | After |
|---|---|---|
| `lab-web`, 64 pages: median; against direct | 2.54 s; 1.46 | 2.60 s; 1.42 |
| Its wire for each useful byte; flows; slowest page | 1.99; 12.5; 12.9 s | 1.99; 11.9; 15.0 s |
| scp of 20 MB, six users at most, Mbit/s; wire | 14.9; 1.45 | **13.2**; 1.42 |
| git clone | 16.7; 1.50 | **11.5**; 1.26 |
| Video: start; stalls in six; wire | 2.05 s; 0; 2.59 | 1.92 s; 0; 2.44 |

Directly, scp and git had 31 to 36 Mbit/s, so they are the worst gap, and it grew. In the model a copy within a window had 25.3 Mbit/s both before and at 7a5b1229, and 23.5 at 40a68868 for 6% less wire.
So the price on a download's flows is the suspect, but that was not traced in the lab. apt and Tor were not timed.

On mixed routes only the model was run, with 384 loads of Chromium's tuning pages. The median went from 3.01 s to 2.10 on the five decoys, for 5% more wire, and from 2.97 s to 2.47 on surveyed sites, with 54 flows in place of 77.

## The first run, on a starved host

This was one run, with `--held-out --users 2 --seed 5802`, of the programs of commit f4a0e776, with the plain relay. All four ways shared five cores of an Intel Xeon VM.
**Its host withheld 15 to 21% of them, so the times are rough, and the slowest loads show mostly that.** A good link's row has 48 loads and a poor one's 16, so p99 is the slowest load.

| Link | Browser | Way | Median, s | Against direct | Cold; cached, s | p99, s | MB a page | Flows a page |
|---|---|---|---|---|---|---|---|---|
| Good | Chromium | Direct | 1.28 | | 2.2; 0.9 | 6 | 2.1 | |
| | | Shadowsocks | 1.39 | 1.09x | 2.2; 0.9 | 7 | 2.1 | |
| | | Five decoys | 4.04 | 3.15x | 5.9; 2.5 | 28 | 5.3 | 14 |
| | | Surveyed | 3.70 | 2.88x | 6.4; 2.5 | 37 | 5.2 | 78 |
| Good | Firefox | Direct | 1.49 | | 1.9; 0.8 | 7 | 2.2 | |
| | | Shadowsocks | 1.36 | 0.92x | 1.6; 0.8 | 7 | 2.2 | |
| | | Five decoys | 2.90 | 1.95x | 4.9; 2.0 | 29 | 5.0 | 15 |
| | | Surveyed | 2.74 | 1.84x | 4.9; 1.9 | 35 | 5.3 | 79 |
| Poor | Chromium | Direct | 11.19 | | 17.9; 4.8 | 72 | 2.5 | |
| | | Shadowsocks | 9.24 | 0.83x | 17.2; 5.0 | 82 | 2.5 | |
| | | Five decoys | 16.10 | 1.44x | 16.1; 7.5 | 148 | 6.5 | 23 |
| | | Surveyed | 14.12 | 1.26x | 32.3; 8.8 | 1 failed | 9.0 | 131 |
| Poor | Firefox | Direct | 10.59 | | 15.5; 7.0 | 68 | 2.6 | |
| | | Shadowsocks | 8.44 | 0.80x | 8.4; 7.9 | 82 | 2.6 | |
| | | Five decoys | 17.06 | 1.61x | 17.1; 5.4 | 133 | 6.8 | 22 |
| | | Surveyed | 11.71 | 1.11x | 22.0; 6.6 | 86 | 7.1 | 91 |

## `lab-web`, before and after

The classifier's last runs had a median page of 4.8 and 4.5 s, against 3.9 in its baseline, on other seeds. So 1f7e10b9 and 6db5f0b2 ran in turn, three times each, on a quiet 32-core VM with the plain relay.
The command was `./run bench relay --only pages --taps 2 --seed 771204`, with `--rates 26` and with `--persona chromium --rates 15`. No page failed.

| Persona | | Pages a second | Median against direct | Wire | Shard, ms a page |
|---|---|---|---|---|---|
| libcurl | Before | 20.2; 19.9; 26.1 | 3.45; 2.81; 1.84 | 1.82; 1.83; 1.91 | 43; 42; 34 |
| | After | 25.9; 25.3; 26.0 | 1.75; 1.83; 1.76 | 1.93; 1.93; 1.92 | 34; 36; 33 |
| Chromium | Before | 14.4; 14.5; 14.3 | 1.70; 1.71; 1.65 | 1.87; 1.90; 1.90 | 49; 48; 47 |
| | After | 14.3; 14.4; 14.2 | 1.65; 1.74; 1.67 | 1.88; 1.90; 1.86 | 49; 48; 46 |

Neither got worse, and no gain is shown. The old programs' two slow runs were disturbed, one by stolen time and one by frames that the rig dropped. A fixed rate does not find the peak, and the classifier's own bed was not paired.

## One forecast

`./run bench pages --only browsers --held-out --links good --users 2 --seed 8801`, one way at a time, with [one forecast](../decisions/one-forecast.md) and [spare dials held](../decisions/spare-dials.md). Each row has 48 loads, and none failed.
All ran on three cores, beside other work, which slowed the direct loads too: earlier runs had 1.03 s. The old programs were not run on this seed.

| Browser | Way | Median, s | Against direct | Geometric mean, s | Slowest, s | MB | Flows | The model over the lab: median; MB; flows |
|---|---|---|---|---|---|---|---|---|
| Chromium | Direct | 1.19 | | 1.13 | 4.2 | | | |
| | Five | 1.99 | 1.7 | 1.98 | 8.1 | 4.78 | 12.9 | 0.99; 0.98; 1.03 |
| | Surveyed | 2.60 | 2.2 | 2.43 | 6.6 | 4.73 | 41.6 | 1.02; 0.93; 1.01 |
| Firefox | Direct | 1.26 | | 1.12 | 6.1 | | | |
| | Five | 2.00 | 1.6 | 1.95 | 8.6 | 4.95 | 14.2 | 1.07; 0.93; 0.92 |
| | Surveyed | 2.65 | 2.1 | 2.64 | 6.6 | 4.85 | 46.5 | 0.98; 0.91; **0.89** |
| | The same, with 30 ms to hang up and no second dials | 2.80 | 2.2 | 2.65 | 6.1 | 4.73 | 44.5 | |

The model replayed the direct loads' traces. Two users made each row, and on surveyed sites they differed widely: 34 and 49 flows a page with Chromium.
**The aim of 40 flows is missed in the lab,** and Firefox shows no gain in time there. About 19 flows a page buy room upward, and 11 go to the lightest site, which also listens while the user reads.

## Ways in

One run of `./run bench ways_in --seed 8802`, on the five decoys and the good link, with three users at a time on three cores. Each cell is one try, in seconds. No video stalled.

| | Direct | Shadowsocks | SOCKS | HTTP | Library | Whole device |
|---|---|---|---|---|---|---|
| Download of 100 KB; 20 MB | 0.5; 4.0 | 0.5; 4.0 | 1.0; 5.7 | 1.0; 5.5 | 1.0; 5.5 | 1.1; 5.7 |
| Upload of 100 KB; 2 MB | 0.5; 2.1 | 0.5; 2.1 | 1.3; 4.5 | 1.3; 4.6 | 1.1; 3.9 | 1.1; 3.9 |
| A video's start | 0.8 | 0.8 | 2.5 | 2.4 | 2.6 | 2.4 |
| ssh login; scp of 20 MB | 1.4; 5.8 | 1.1; 5.5 | 2.2; 13.9 | 1.9; 12.5 | 2.4; 12.0 | 1.9; 12.4 |
| git clone of 100 KB; 20 MB | 1.8; 5.6 | 1.5; 5.1 | 3.1; 9.3 | 2.1; 8.4 | 3.7; 9.2 | 2.4; 9.8 |
| apt update; 30 packages | 1.6; 1.5 | 1.5; 1.4 | 2.6; 5.0 | Failed | 2.6; 3.4 | 3.0; 4.1 |
| Tor's start; 100 KB; 5 MB | 3.4; 0.6; 1.9 | 3.3; 0.6; 2.1 | 4.8; 1.5; **12.4** | 4.1; 1.3; **13.2** | 5.2; 1.9; **10.0** | 3.6; 0.9; **11.1** |

The way in makes no difference. **The worst gap is a download through Tor, at five to seven times the direct time, and it is not mended.** The likely cause is that Tor keeps only a small window in sight,
so that its first 2.4 MB count as a slow page. That was not traced, and the old guesses were not timed. It is [bug 4001](../bugs/open/4001-a-download-through-tor-is-slow.md).

The HTTP user's host had only IPv6, and there apt refuses to resolve `127.0.0.1`. On a host with IPv4, `apt update` took 4 s by HTTP. The benchmark now gives that host to the whole device, and has not been run since.
