# Version 0.6.0 beside 5b999a08 and the first working version

Subject: Scale, and versions compared

*Now* is bf38cd52. Two small fixes to the relay came later, both off the packets' path. *Before* is 5b999a08, and *first* is 257bd95. Relays were the guided builds, except the first's, which has none.

Unless a table says otherwise, it is from an otherwise idle 32-core AMD EPYC VM without IFMA, with Linux 6.18. Lists of three are in the order of the seeds 418207, 736915 and 592483, to which nothing was fitted.
All versions ran on today's bed, by `REFRACT_PRODUCT`, and each learned its own profiles from the same recordings. A script called the benchmarks' own functions with those profiles.
For the first version it also left the newer fields out of the fleet file, and `--publisher` off the client's command line, and used the `refract-browser` of 5b999a08.

## Pages on one relay core

`./run bench relay --only pages --taps 2 --rates 30 26`, with 34 in place of 26 if 30 held. The versions took turns, alone on the machine.
The crowd's client is part of the rig, so *before* is the older station with today's clients, and *before, whole* is that checkout with its own rig and clients. The latter was offered only 30.
**The first version cannot run this:** it has no crowd, and today's does not speak its protocol.

Bold rows are within the limits. No load failed, and the 99th percentile was at most 1.14 times the direct one.

| Seed | Version, in the order run | Offered; carried | Median against direct | Wire | Flows a page | Plain flows, % | Shard, ms a page | Cores withheld |
|---|---|---|---|---|---|---|---|---|
| 418207 | Now | 30; 26.1 | 3.17 | 2.58 | 13.5 | 13.9 | 35.6 | 1.9 |
| | | 26; 24.6 | 1.77 | 2.72 | 13.8 | 12.5 | 37.2 | 2.0 |
| | Before | 30; 26.3 | 3.18 | 2.47 | 13.1 | 12.1 | 35.1 | 5.0 |
| | | 26; 23.5 | 1.74 | 2.69 | 14.6 | 13.3 | 37.9 | 0.6 |
| | Before, whole | 30; 24.1 | 3.04 | 1.88 | 13.6 | 3.1 | 36.6 | Not counted |
| 736915 | Before | 30; 26.8 | 2.43 | 2.05 | 12.9 | 7.1 | 33.4 | 3.0 |
| | | 26; 25.8 | 1.87 | 2.21 | 13.4 | 6.2 | 31.8 | 0.1 |
| | Now | 30; 28.8 | 1.84 | 2.13 | 13.5 | 7.2 | 28.4 | 0 |
| | | 26; 25.4 | 1.84 | 2.17 | 13.6 | 7.1 | 34.0 | 0.1 |
| | Before, whole | **30; 29.0** | 1.81 | 1.81 | 12.5 | 0 | 28.1 | Not counted |
| 592483 | Before, whole | **30; 29.2** | 1.92 | 1.91 | 12.3 | 0 | 28.8 | Not counted |
| | Now | **30; 28.7** | 1.92 | 1.90 | 13.0 | 0 | 27.1 | 0 |
| | | **34; 31.6** | 1.92 | 1.87 | 12.7 | 0 | 29.1 | 0 |
| | Before | 30; 27.1 | 2.12 | 1.81 | 13.1 | 0 | 32.1 | 1.6 |
| | | **26; 25.6** | 1.92 | 1.87 | 12.5 | 0 | 32.1 | 0.7 |

**No gain is shown, and the aim of 1.25 times is missed.** Today's version kept the limits on one seed of three, with 31.6 pages a second. The older station's 25.6 there is no fair match, since the host withheld time from it alone.
On the two other seeds, **neither station kept the limit on wire with today's rig**, because 6 to 13% of flows stayed plain as `watch_late`, at either rate. The older rig lost 3% and none.
Both seeds put the decoy `app` within 3 ms of the taps, as did [seed 38103](../decisions/shard-floor.md#the-shipped-builds-in-turn), which lost as many. The suspect is [the cheaper rig's](../decisions/cheaper-load.md) tick of 1 ms. That was not traced, and today's clients differ between the rigs too.

The figure stays provisional, since [the classifier scores 73%](classifier-at-full-size.md).

## Real browsers

`./run bench pages --only browsers --held-out --links good`, with Chromium 156 and Firefox 153. A seed's seven labs ran side by side on four cores each, and changed cores between seeds. Each row pools 144 loads, half of them cached.

| Browser | Way | Version | Median, s | Against direct | Each seed, s | p99, s | MB a page | Flows a page |
|---|---|---|---|---|---|---|---|---|
| Chromium | Direct | | 1.10 | | 1.10, 1.10, 1.05 | 4.2 | 2.16 | |
| | Five decoys | First | 2.60 | 2.4 | 2.42, 2.62, 2.71 | 20.0 | 7.49 | 25.5 |
| | | Before | 2.75 | 2.5 | 2.60, 3.14, 2.76 | 16.3 | 4.14 | 13.2 |
| | | Now | 1.94 | **1.8** | 1.94, 1.93, 1.93 | 8.8 | 4.52 | 12.6 |
| | Surveyed | Before | 3.20 | 2.9 | 3.16, 3.32, 3.08 | 14.8 | 5.03 | 67.1 |
| | | Now | 2.25 | **2.0** | 2.20, 2.26, 2.06 | 8.0 | 4.66 | 40.0 |
| | Surveyed anew | Now | 3.04 | **2.8** | 2.78, 3.10, 2.97 | 9.9 | 3.71 | 40.8 |
| Firefox | Direct | | 0.98 | | 0.98, 1.02, 0.92 | 4.2 | 2.18 | |
| | Five decoys | First | 1.95 | 2.0 | 2.00, 2.04, 1.85 | 17.5 | 7.50 | 23.7 |
| | | Before | 2.30 | 2.3 | 2.17, 2.47, 2.37 | 11.7 | 4.42 | 12.8 |
| | | Now | 1.93 | **2.0** | 1.76, 2.23, 2.15 | 9.0 | 4.45 | 12.7 |
| | Surveyed | Before | 2.39 | 2.4 | 2.39, 2.36, 2.42 | 12.7 | 5.44 | 68.2 |
| | | Now | 2.27 | **2.3** | 2.21, 2.25, 2.31 | 8.3 | 4.44 | 41.6 |
| | Surveyed anew | Now | 2.92 | **3.0** | 2.65, 2.81, 3.20 | 9.9 | 3.87 | 41.5 |

One load of 2,016 failed: now, with Firefox on surveyed sites and seed 592483. The page's script got an error event. That was not traced.

*Surveyed* is an earlier survey, in profile format 5, which both versions read and the first cannot. *Anew* is a survey of the same sites by 47fec380, whose learner writes format 7. It ran on three saturated cores.
**With it, pages took about a third longer, for 13 to 20% less data.** Whether the format, the starved survey or the draw of its visits is the cause is not known. So the figure for surveyed sites depends on the survey, and 2.0 to 2.3 may be its good end.

## `lab-web`

`./run bench pages --beds symmetric --only browsing --clients 24 --reading 5 15 --visits 120`: 120 pages by each version's real client. Nine labs ran side by side on three cores each. No page failed.

| Version | Median, s (direct: 1.6 to 1.9) | p99, s | Wire | Flows a page |
|---|---|---|---|---|
| First | 3.22, 3.26, 3.11 | 13.6, 23.2, 31.3 | 5.17, 4.20, 3.78 | 31.5, 35.7, 34.3 |
| Before | 2.41, 2.93, 3.15 | 8.4, 14.2, 11.2 | 2.30, 1.90, 1.84 | 12.1, 12.8, 12.8 |
| Now | 2.38, 2.88, 3.16 | **10.2, 16.7, 12.4** | 2.35, 1.91, 1.88 | 11.8, 12.8, 12.8 |

The same in turn on three cores of a shared Xeon VM, with 47fec380 as *now* and the seeds 271049, 860337 and 145772:

| Version | Median, s (direct: 1.6 to 2.0) | p99, s | Wire | Flows a page |
|---|---|---|---|---|
| First | 2.53, 2.54, 2.21 | 20.5, 23.4, 39.2 | 3.65, 3.53, 3.78 | 34.2, 42.9, 31.6 |
| Before | 3.15, 3.31, 2.63 | 13.0, 11.2, 11.7 | 1.92, 1.83, 2.04 | 11.7, 12.5, 12.4 |
| Now | **3.29, 3.44, 2.82** | **16.3, 13.1, 14.8** | 1.93, 1.91, 1.89 | 11.5, 12.3, 11.9 |

The median is equal on one machine, and 4 to 7% longer on the other. The slowest pages are slower in all six pairs: [bug 4010](../bugs/fixed/4010-slowest-pages-got-slower.md).

## Transfers

`--only bulk`, likewise: 50 MB down and 10 MB up. Rates are the users' medians, in Mbit/s. The Xeon's third seed was 633918.

| Machine; users | Version | Down | Its wire | Up | Its wire |
|---|---|---|---|---|---|
| EPYC; 8 | Before | 16.1, 21.6, 21.9 | 1.58, 1.46, 1.39 | 4.5, 3.6, 4.5 | 1.54, 1.74, 1.55 |
| | Now | 20.5, 21.7, 25.8 | 1.58, 1.46, 1.34 | 4.8, 3.7, 4.8 | **1.78, 1.84, 1.65** |
| Shared Xeon; 4 | Before | 27.4, 23.9, 36.5 | 1.24, 1.27, 1.30 | 3.5, 3.7, 4.6 | 1.65, 1.74, 1.47 |
| | Now | 25.4, 24.0, 31.8 | 1.34, 1.34, 1.32 | 3.8, 3.9, 4.3 | **1.86**, 1.67, **1.81** |

Directly the users had 15 to 24 down, which lossy links hold back, and 4 to 10 up. Three cores are too few for eight downloads at once, so the EPYC's rates are low for both.
Rates do not differ beyond noise. Uploads take more wire in five pairs of six: [bug 4011](../bugs/fixed/4011-uploads-take-more-wire.md).
**The first version gave no figure:** none of its six runs ended within the 220 to 260 s allowed. [An earlier comparison](first-version.md) has its transfers.

## Chat

`--only talk --clients 8`: a line every 5 s. The three versions ran side by side on one core each of the shared Xeon, with its first three seeds.

| Version | MB an hour, median user | Costliest user | Lines answered within 2 s, % |
|---|---|---|---|
| First | 560, 560, 571 | 630, 588, 688 | 100, 97, 100 |
| Before | 28.0, 21.5, 16.9 | 47, 40, 41 | 78, 87, 78 |
| Now | 21.6, 18.8, 20.0 | 24, 23, 25 | 100, 100, 100 |

## The tap

`./run bench tap --only standard --rounds 1`, in turn and alone on the machine. Both carried 40.4 Gbit/s with 25,000 hellos a second, harmed no frame, and found every tag and token.
The first version cannot run this, since the replayer plays the tap's relay in today's protocol.

| Version | Flat out, Gbit/s (the wire: 78 to 83) | Added at p99, µs |
|---|---|---|
| Before | 50.5, 52.0, 53.7 | 38, 44, 41 |
| Now | 52.0, 53.5, 55.1 | 39, 41, 40 |

`./run bench one_node --only tap --rates N` ran once at each rate, with its default cores. No ordinary frame was harmed, and no hello shed.

| Seed | Offered; carried | Median against direct | Unfinished | Plain flows | Added at p99, µs | The rig's 14 cores |
|---|---|---|---|---|---|---|
| 418207 | 130; 82 | 5.5 | 8 | 1.9% | 206 | 98% busy |
| 736915 | 90; **85** | 1.8 | 0 | 1.4% | 90 | 96% busy |

**The target of 125 pages a second within 50 µs is missed.** On this machine the rig fills first, and the tap's busiest core was 69% busy. The tap's cards dropped 137 and 135 frames, none of them ordinary. These defaults have still not run on a Xeon.
