# The first working version, the released one, and the present one

`257bd95` is the first commit at which a blocked page loaded through a refracted connection, and `2087eac` is the release. They were timed against `98ba1f1`,
in turn, on an otherwise idle 8-core VM, by running the latest `bench/version.py SEED mixed` in each checkout.

Each run starts a lab of 12 new clients and two relays on mixed routes, with profiles that the version recorded. Every client loads up to five pages, then downloads 10 MB,
then uploads 3 MB. A request that takes over 20 s fails. Wire bytes come from the clients' interfaces, with Ethernet headers, and relay time
from `/proc`, both until eight seconds after each activity.

| Seed | Version | Median page | p90 | Failed pages | Wire per useful byte | Relay ms per page |
|---|---|---|---|---|---|---|
| 501 | first | 2.13 s | 5.6 s | 1 of 58 | 4.93 | 252 |
| 501 | released | 3.09 s | 6.4 s | 0 of 59 | 2.71 | 162 |
| 501 | present | 3.01 s | 5.7 s | 0 of 60 | 2.82 | 148 |
| 502 | first | 2.26 s | 4.4 s | 0 of 60 | 4.08 | 212 |
| 502 | released | 3.66 s | 6.8 s | 0 of 59 | 2.23 | 175 |
| 502 | present | 3.54 s | 7.3 s | 0 of 59 | 2.21 | 131 |
| 503 | first | 2.44 s | 5.3 s | 0 of 60 | 4.33 | 259 |
| 503 | released | 4.02 s | 8.1 s | 0 of 57 | 2.79 | 208 |
| 503 | present | 3.77 s | 6.5 s | 0 of 58 | 2.87 | 201 |

| Seed | Version | Median download | Failed of 12 | Wire | Median upload | Failed of 12 | Wire |
|---|---|---|---|---|---|---|---|
| 501 | first | 5.0 s | 1 | 2.02 | 4.6 s | 1 | 4.13 |
| 501 | released | 3.1 s | 0 | 2.17 | 4.5 s | 1 | 3.13 |
| 501 | present | 2.9 s | 0 | 1.96 | 4.1 s | 1 | 3.37 |
| 502 | first | 10.1 s | 3 | 1.79 | 7.5 s | 5 | 4.15 |
| 502 | released | 3.5 s | 0 | 1.97 | 7.4 s | 5 | 7.89 |
| 502 | present | 3.3 s | 0 | 1.81 | 8.2 s | 5 | 8.27 |
| 503 | first | 10.0 s | 4 | 1.87 | 6.3 s | 1 | 3.43 |
| 503 | released | 3.1 s | 0 | 1.95 | 6.7 s | 1 | 7.13 |
| 503 | present | 3.8 s | 0 | 2.01 | 4.8 s | 1 | 7.12 |

**Against the release, the median page takes 0.97, 0.97 and 0.94 times as long, at 1.04, 0.99 and 1.03 times the wire.** With 60 pages a run that is no clear gain, and less than the model's for
these routes ([scheduler.md](scheduler.md#bursts-strata-and-early-data)). Why the lab shows less was not traced. Transfers do not differ beyond noise.

**Against the first version it takes 1.41 to 1.57 times as long, at 0.54 to 0.66 times the wire.** The scheduler trades time for wire, and `--thrift` sets how much.

The same number of uploads fail in all three versions, which points to those users' routes. Relay time at this light load is no measure of a busy relay; docs/relay.md has that.
