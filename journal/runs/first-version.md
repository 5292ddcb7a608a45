# The first working version, the released one, and the present one

Subject: Scale, and versions compared

`257bd95` is the first commit at which a blocked page loaded through a refracted connection, and `2087eac` is the release. They were timed against `3274abf`,
in turn, on an otherwise idle 8-core VM, by running the latest `bench/version.py SEED mixed` in each checkout.

Each run starts a lab of 12 new clients and two relays on mixed routes, with profiles that the version recorded. Every client loads up to five pages, then downloads 10 MB,
then uploads 3 MB. A request that takes over 20 s fails. Wire bytes come from the clients' interfaces, with Ethernet headers, and relay time
from `/proc`, both until eight seconds after each activity.

| Seed | Version | Median page | p90 | Failed pages | Wire per useful byte | Relay ms per page |
|---|---|---|---|---|---|---|
| 601 | first | 2.46 s | 5.7 s | 2 of 58 | 4.58 | 377 |
| 601 | released | 4.06 s | 7.4 s | 0 of 56 | 2.57 | 259 |
| 601 | present | 3.44 s | 7.4 s | 0 of 58 | 2.16 | 234 |
| 602 | first | 2.38 s | 7.3 s | 2 of 56 | 4.49 | 366 |
| 602 | released | 3.47 s | 7.5 s | 2 of 56 | 2.69 | 282 |
| 602 | present | 2.81 s | 5.2 s | 2 of 57 | 2.73 | 240 |
| 603 | first | 2.23 s | 6.7 s | 0 of 58 | 4.04 | 324 |
| 603 | released | 3.37 s | 7.9 s | 0 of 56 | 2.56 | 217 |
| 603 | present | 3.31 s | 7.8 s | 0 of 58 | 2.26 | 195 |

| Seed | Version | Median download | Failed of 12 | Wire | Median upload | Failed of 12 | Wire |
|---|---|---|---|---|---|---|---|
| 601 | first | 11.8 s | 1 | 1.93 | 7.4 s | 3 | 4.33 |
| 601 | released | 4.5 s | 0 | 2.04 | 7.3 s | 3 | 3.07 |
| 601 | present | 4.2 s | 0 | 1.81 | 7.3 s | 3 | 2.87 |
| 602 | first | 10.7 s | 4 | 2.38 | 6.4 s | 3 | 4.53 |
| 602 | released | 3.5 s | 1 | 2.35 | 5.5 s | 3 | 3.26 |
| 602 | present | 3.3 s | 1 | 2.44 | 5.5 s | 3 | 3.80 |
| 603 | first | 9.7 s | 0 | 1.71 | 6.4 s | 3 | 3.81 |
| 603 | released | 3.8 s | 0 | 1.93 | 6.1 s | 2 | 2.68 |
| 603 | present | 3.7 s | 0 | 1.79 | 4.9 s | 2 | 2.97 |

**Against the release, the median page takes 0.85, 0.81 and 0.98 times as long, at 0.84, 1.01 and 0.88 times the wire.** A run has only 60 pages, but each is better on one count or both.
Transfers do not differ beyond noise. An earlier comparison, of `98ba1f1`, showed no clear gain: 0.94 to 0.97 times as long at 0.99 to 1.04 times the wire.

**Against the first version it takes 1.18 to 1.48 times as long, at 0.47 to 0.61 times the wire.** The scheduler trades time for wire, and `--thrift` sets how much.

About as many uploads fail in all three versions, and so do two pages on seed 602. That points to those users' routes, which this script does not set apart, but it was not traced.
Relay time at this light load is no measure of a busy relay; docs/design/relay.md has that.

## The first version and 0.5.0

The same script ran `257bd95` and `cd6ec55d` in turn on a 32-core EPYC VM. Its host withheld 3 to 14% of the cores' time in all runs but the first. Each cell has the median, the failures and the wire.

| Seed | Version | Pages, 55 to 59 | Relay ms per page | 12 downloads | 12 uploads |
|---|---|---|---|---|---|
| 83311 | first | 2.40 s; 0; 4.81 | 327 | 5.6 s; 1; 1.83 | 5.6 s; 3; 3.90 |
| 83311 | 0.5.0 | 3.49 s; 0; 2.51 | 200 | 8.2 s; 0; 2.32 | 11.7 s; 1; 4.98 |
| 83312 | first | 2.47 s; 1; 3.82 | 344 | 14.6 s; 1; 1.87 | 9.2 s; 3; 4.58 |
| 83312 | 0.5.0 | 3.92 s; 0; 2.33 | 275 | 5.2 s; 0; 2.50 | 7.3 s; 0; 4.01 |
| 83313 | first | 2.22 s; 1; 4.63 | 271 | 6.9 s; 2; 1.68 | 5.1 s; 3; 5.41 |
| 83313 | 0.5.0 | 2.78 s; 0; 2.31 | 232 | 4.0 s; 0; 2.12 | 6.7 s; 1; 12.88 |

The median page takes 1.25 to 1.59 times as long as at first, at 0.50 to 0.61 times the wire. Two requests failed, against 15. The last row's costly uploads were not traced.
