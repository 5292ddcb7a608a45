# The client's benchmarks in 0.3.0 and 0.4.0

Subject: The client and the tunnel

These are the whole runs behind the figures in the [client's guide](../../docs/results.md#the-client). [cost-of-fixes.md](cost-of-fixes.md) has the runs that failed.

## Version 0.3.0

`./run bench pages --visits 600 --seed 7351` at `3274abf`, run once, with each of `--beds` on an 8-core VM. A lab has 2 taps, 8 relays and the
shipped defaults, and every byte is checked. Routes are mixed, and the catalogues have 50 sites. The baseline, in brackets, is the same user making the same requests on the same link, with the censor lifted.
Misses are in bold.

| | Five decoys | Catalogue | GET-only catalogue | Target |
|---|---|---|---|---|
| Page load, median of five each by 48 users; none failed | 3.32 s (1.77): 1.88x | **3.02 s (1.82): 1.66x** | 2.91 s (1.80): 1.62x | 2x; catalogue 1.5x |
| Wire per useful byte (direct: 1.08) | **2.03** | **1.804** | 1.72 | 2; 1.8; 2.2 |
| Flows a page | 11.8 | **12.1** | 12.5 | Catalogue 8 |
| Page load, p90 | 6.8 s (7.1) | 5.9 s (6.9) | 5.1 s (6.9) | |
| Page load, p99 | 9.9 s (25.0) | 9.2 s (25.2) | 9.6 s (24.7) | 3x |
| The same, with one relay in eight killed | Not measured since pages are tried only once | | | 5x |
| Flash crowd of 24, median | 3.15 s (1.88): 1.68x | **3.53 s (2.02): 1.75x** | 3.10 s (1.55): 2.0x, at the limit | As pages |
| Flash crowd, wire | 1.95 | 1.71 | 1.62 | As pages |
| First byte from a cold start | 1.27 s (0.46) | 1.39 s (0.47) | 1.12 s (0.49) | 1.5 s |
| 50 MB download, median of 8, Mbit/s | 35.9 (38.2) | 34.6 (20.7) | 34.9 (36.0) | 70% |
| The same on the links with no loss | 32.1 (44.9) | 31.4 (44.9), at the limit | 34.0 (44.9) | 70% |
| Its wire | 1.28 | **1.34** | 1.27 | 1.3 |
| 20 MB by scp, with no loss, Mbit/s; wire | **10.7 (25.9); 1.58** | **12.9 (25.8); 1.44** | **12.5 (25.9); 1.45** | 70%; 1.3 |
| The same by git clone | **15.0 (28.2); 1.57** | **17.0 (28.1); 1.43** | **16.6 (28.0); 1.49** | 70%; 1.3 |
| 10 MB upload (GET-only: 0.5 MB), Mbit/s | **5.9 (8.9)** | 6.6 (8.9) | **0.20 (2.8)** | 70% |
| The same with no loss | **6.6 (13.0)** | **7.9 (13.0)** | **0.19 (4.3)** | 70% |
| Its wire | **1.70** | **1.67** | **11.1** | 1.6 |
| Stalls in 12 videos at 1.5 Mbit/s | 0 (16) | 0 (5) | 0 (9) | 0 |
| Video's start; wire | 2.7 s (0.9); 2.57 | 2.3 s (1.0); 2.30 | 2.4 s (1.0); 1.98 | |
| Chat of 50 bytes every 5 s, MB an hour: median; costliest of 24 (direct: 0.6) | **30.7**; 1,500 | 23.5; 44 | **68**; 98 | 25 |
| Lines whose answer is back within 2 s | 90.3% | **88%** | 100% | 90% |
| A page of 30 KB a minute, MB an hour: median; costliest of 12 (direct: 2.2) | 19.2; 120 | 19.8; 23 | 21.5; 28 | 30 |
| Idle tunnel, kbit/s: median; costliest of 24 | 7.1; 573 | 6.5; 21 | 5.7; 16 | 10 |
| Push: median; latest of 24 | 0.6; **2.1 s** | 0.9; **2.2 s** | 0.4; 1.9 s | 2 s |
| Client at 20 Mbit/s, share of a core | 8.1% | **10.2%** | 9.5% | 10% |
| Client's peak memory | 26 MB | 26 MB | 24 MB | 50 |

With five decoys, one user of the 48 had none that could carry a page, and is left out. With a catalogue, each user first loaded six other pages, so that its search is not counted.
The direct p99 is a large page on a lossy link. The links delivered late, by up to 4 ms at p99 while users browsed and up to 33 ms in transfers.

**On symmetric routes,** where all five decoys work, the median page took 3.00 s (1.88): 1.59x, at 1.85 wire bytes and 11.0 flows. A flash crowd took 1.71x at 1.79.

**Figures depend on the seed,** which decides the links and who has no route to `app`. Seed 9142, with a slightly earlier commit and shorter reading times, gave 1.92x at 2.01 for the five decoys.

| Miss | Cause |
|---|---|
| Pages | They lie on the curve below. On mixed routes, users without `app` pay about twice as many wire bytes as the rest. |
| Flows a page | Half of them go to `app`, whose visits have room for a request only every 150 ms. |
| scp and git | The login is 16 round trips. Then only one window of 2 MB is ever in sight, and room takes a third of a second or more to arrive. |
| Chat | Light visits have room at random times, so punctual lines cost more. Users with no `feed`, or none that takes POSTs, pay for quick visits, and those with no `app` either pay a large visit for each line. |
| Uploads | The origin's window shows the scheduler 1 MB at a time. A GET request has room for a few hundred bytes, and some users have no route to `photos`. |

**With 2,000 decoys, of which a tenth work** (`--beds large`, 100 new clients):

| | | Target |
|---|---|---|
| Clients that got a page | 99 | 95 |
| From the client's start to the page's first byte, median | 2.3 s (0.4) | |
| To the whole page, median; p90 | **6.5 s** (2.0); 11 s | 5 s |
| Profiles and listings stored, most | 0.49 MB | 1 MB |
| Peak memory | 22.5 MB | 30 MB |

The search plays about 30 visits, most of them plain, while the page loads. In the model 2% get no page: they have no working starter, or only ones with little room downward.
In this run the links delivered up to 131 ms late at p99.

The lab learns a catalogue's sites from 64 visits each. A profile of 900 visits takes 0.1 to 0.5 MB, so five of those would pass 1 MB.

![Wait against cover for each bed](../../docs/images/frontier.png)

`./run bench pages --seed 2000 --visits 600 --beds symmetric mixed catalogue --frontier PLOT` draws this from 960 pages a point, each marked with its thrift. It runs the real client
against a stand-in for the station in virtual time. That agrees with the lab on bytes, but its direct loads are about 0.4 s quicker, as are its others, so its ratios are higher. It also plays other browsers:

| Model, five decoys on mixed routes | Median load | Wire per useful byte |
|---|---|---|
| The lab's pages | 2.91 s (1.37) | 2.18 |
| The same, with connections kept open | 3.01 s (1.37) | 2.27 |
| Chromium and Firefox on three of Debian's manuals, to which nothing was fitted | 1.55 s (0.48) | 16.6; 8.6 with all five decoys |

Those manuals' pages are 35 KB at the median, and the lightest quick visit is several times that. `bench/browser_traces.py` records them.
`tests/lab/test_visits_played.py` compares the visits of users' first 20 pages with blind draws: the largest Kolmogorov-Smirnov distance is 0.025, against a limit of 0.05.
[journal/decisions/scheduler.md](../decisions/scheduler.md) has the attempts on each target.

### Against 0.3.0

`./run bench pages --seed 7351 --visits 120 --beds mixed --only browsing bulk crowd`, once for each version, on 16 cores of two 32-core EPYC VMs whose other cores ran other benchmarks. Single runs on two machines show only large changes.

| | 0.3.0 | 916eb7f |
|---|---|---|
| Page load, median; wire | 3.47 s (1.84); 2.05 | Not finished when the run was stopped at 440 s |
| Flash crowd of 24, median; p90; none failed | 3.22 s (1.87); 8.1 s | **4.42 s (1.71)**; 8.0 s |
| Its wire | 2.01 | 1.82 |
| 50 MB download, Mbit/s; with no loss; wire | 37.6; 33.6; 1.28 | 35.7; 32.1; 1.32 |
| 10 MB upload: the same | 5.4; 6.2; 1.78 | 5.5; 6.3; 1.77 |
| Client at 20 Mbit/s, share of a core; peak memory | 7.3%; 20 MB | 7.4%; 20 MB |

## Against version 0.3.0

`python3 bench/version.py 1 symmetric` in each checkout in turn, three times, on a 32-core AMD EPYC VM. Twelve users each load five pages, download 10 MB and upload 3 MB.
None failed. The pages' extra time is probably the round trip that each connection waits for its relay's confirmation. No change was timed alone on the real programs.
The VM waited for its host more in the newer version's runs: 17, 153 and 32 s, against 6 s at most.

| | 0.3.0 | 672d7c2 |
|---|---|---|
| Median page, s | 3.05, 3.03, 3.23 | 3.28, 3.49, 3.48 |
| Its p90, s | 8.84, 7.98, 8.10 | 8.24, 8.07, 8.18 |
| Its wire per useful byte | 1.86, 1.84, 1.83 | 1.83, 1.77, 1.87 |
| Its relay CPU, ms | 187, 194, 188 | 207, 212, 225 |
| Median download, s | 3.50, 3.37, 3.52 | 3.64, 4.60, 3.59 |
| Its relay CPU, ms | 376, 392, 412 | 422, 483, 456 |
| Median upload, s | 5.63, 6.32, 5.38 | 5.50, 6.35, 6.89 |
| Its relay CPU, ms | 320, 315, 330 | 302, 373, 417 |
