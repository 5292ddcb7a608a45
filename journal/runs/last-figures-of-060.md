# The last figures of 0.6.0

Subject: Scale, and versions compared

Several figures in the results dated from 0.1.0 or 0.3.0, so their benchmarks ran again, with some entries of `promises --again`. Each figure is from one run, and none was repeated.

The programs were those of ce84f813, with the guided relay. The machine was a 32-core AMD EPYC VM without IFMA, with Linux 6.18.44, whose host stole under 0.1% of the time.
`tags` and `peak` had it alone. The others ran side by side, each on cores of its own, so they shared caches and the kernel. The five decoys' profiles came from 120 visits each, and the surveyed sites' from a fresh survey.

| `./run bench` | Cores |
|---|---|
| `tags --seed 604177` | 32 |
| `peak --users 300 --rate 16 --speed 0.3 --faults kill kill --seconds 25 --seed 557031` | 32 |
| `handoff --seconds 8 --seed 771903` | 12 |
| `relay --only bulk connections --seed 238461`; `--only room` | 6; 2 |
| `pages --beds mixed --visits 120 --seed 915320 --only PART`, and for `browsing` also `--clients 24 --reading 5 15` | 6 for `bulk`, else 3 |
| `pages --beds surveyed --seed 480659 --only PART` | The same |
| `calls --seed 352788` | 3 |
| `tcp --seed 826014`; `rules --seed 147592` | 2 |
| `promises --part PART --seed SEED --narrow 1` | 6 |

## Tag checks

libsodium's bare X25519 ran 28,100 times a second.

| | Checks a second | Against libsodium |
|---|---|---|
| Batches of 32 | 59,500 (worst round 48,400) | 2.1x |
| Batches of 8 | 52,100 | 1.9x |
| With two station keys | 31,300 | |
| Three threads, not pinned | 145,000 | 1.7x |
| Dismissing a hello that has no token | 29.5 million | |

A lone check took 47 µs. Over a million tags, the most biased bit was 3.8 standard deviations out, and the most biased coset 2.7. The benchmark's targets of 10x and 600,000 are missed.

## The handoff

The relay's load reached only 64% of a core, where the benchmark wants 80%. At p99 the simulated backplane was up to 1 ms late, and the simulated internet up to 16 ms.

| From the offer's passing to the grant | p50 | p99 |
|---|---|---|
| In all, over 2,059 handoffs, all won; the slowest took 3.1 ms | 0.81 ms | 1.32 ms |
| Less the backplane's nominal delay | 0.24 ms | 0.75 ms |
| Less its real delay | 0.10 ms | 0.28 ms |

| Slack | 8 ms | 4 ms | 2 ms | 1 ms | 0.5 ms | 0 |
|---|---|---|---|---|---|---|
| Offers won, of 1,135 to 1,251 | 100% | 100% | 99.3% | 99.1% | 92.9% | 87.8% |

## A relay

| For each core | Relay | HAProxy | The relay's core busy; the rig's other cores |
|---|---|---|---|
| Bulk with offloads off, Gbit/s | 1.82 | 2.00 | 85%; 83% |
| Bulk with offloads on, Gbit/s | 2.22 | 5.25 | 74%; 96% |
| New 100 KB connections a second | 581 | 693 | 51%; 88% |

No fetch failed. All three miss their targets. **Connections are worse than before,** when the relay made 1.3 to 1.5 times HAProxy's on six cores of a Xeon.
The rig was nearly full and the relay's core half idle, which may raise the cost of each connection. The cause was not traced.

20,000 tunnels with 80,000 flows took 1.17 GB, or 2.48 with 64 KB buffered in each tunnel. A new flow cost 296 µs when full, and 292 when empty.

## The client

Direct figures are in brackets, and misses in bold. The links were up to 8 ms late at p99 in `bulk`, and up to 1 ms in the other parts.

| | Five decoys, mixed routes | Surveyed sites | Target |
|---|---|---|---|
| Median page of 115, s | 3.07 (1.79) | Not run | 2x |
| Page at p90; p99, s | 8.0 (4.1); 18.8 (15.2) | | p99 3x |
| Wire bytes for each useful one | **2.14** | | 2 |
| Flows a page; failed pages | 13.4; 0 | | |
| First byte from a cold start, s | 1.45 (0.40) | 0.91 (0.41) | 1.5 |
| Download, Mbit/s | 33.0 (27.3) | 29.3 (13.6) | 70% |
| ... on links with no loss | **36.0** (58.8) | 29.4 (37.9) | 70% |
| Upload, Mbit/s | **3.4** (5.7) | **0.39** (4.4) | 70% |
| ... on links with no loss | **4.1** (12.0) | **0.38** (5.9) | 70% |
| Wire bytes of a download; an upload | **1.40**; **2.9** | **1.51**; **15.9** | 1.3; 1.6 |
| scp, Mbit/s | **12.7** (33.1) | **11.5** (24.2) | 70% |
| `git clone`, Mbit/s | **16.2** (36.0) | **15.2** (25.5) | 70% |
| Wire bytes of scp; git | **1.53**; **1.76** | **1.46**; **1.67** | 1.3 |
| Stalls in 12 videos | 0 (0) | 0 (0) | 0 |
| A video's start, s; its wire bytes | 2.7 (0.9); 2.7 | 2.0 (0.8); 1.9 | |
| The client at 20 Mbit/s, % of a core; its memory, MB | 6.8; 24 | 7.4; 22 | 10; 50 |

Uploads are 10 MB on the five decoys, and 1 MB on the surveyed sites. The run of 0.3.0 uploaded at 5.9 Mbit/s (8.9), but with another seed and profiles from 600 visits. The beds with 50 decoys did not run.

| Calls, 50 datagrams a second each way | Under 150 ms later than direct; the worst user | Later by: median; p95 | Lost | GB an hour (direct) | Flows a second |
|---|---|---|---|---|---|
| 100 bytes, up | 99.2%; 98.1% | 22; 86 ms | 0.03% | 1.1 (0.05) | 1.7 |
| 100 bytes, down | 99.3%; 98.7% | 21; 85 ms | under 0.01% | | |
| 1,200 bytes, up | 95.9%; 93.2% | 27; 129 ms | 0.25% | 2.3 (0.44) | 3.7 |
| 1,200 bytes, down | 98.9%; 98.3% | 14; 60 ms | 0.03% | | |

No datagram was changed or repeated. A lone exchange took 0.57 s and 0.15 MB.

## A crash at peak

| Over two crashes of one of three relays | |
|---|---|
| The 483 pages around them: median; p99 | 6.3 s; 23.5 s |
| Pages before them | 3.5 s; 33.4 s |
| The 93 lost pages: first error; loaded, in the median from the crash | 3.8 s; 15.1 s |
| From 10 s on: pages loaded; wanted | 524; 493 |
| Those pages: median; p99 | 6.7 s; 18.9 s |
| The 35 broken chats' errors: median; last | 3.7 s; **8.1 s** |
| Flows left plain, nearly all for overload | 7.2% |

**Five chats had their error after the 5 s of the target.** In the earlier run all came within 4 s. The cause was not traced. No chat hung.

## TCP and the safeguards

**Only 143 of 195 live scripts agreed in every packet,** where the target is 90%. The benchmark does not name the 52 others, so they were not traced. Of the scripts, 51 need BBR, which is a guess at the cause.
A script also fails if a packet is 2 ms late, and the test asks for a quiet machine, which this run did not have.

Random conversations had 8,623 packets for each first difference: 4,315 with 1% loss, 2,231 with 6%, and 1,906 with loss and reordering.
The stack alone took 3.5 µs for a takeover with an answer of 1 KB and 21 µs with one of 100 KB, and carried 45 Gbps.

`rules` caught all 12 missing safeguards: nine in the first run, and the others within eight.

## The seeds that had failed

Twelve entries of `--again` ran, five at a time. The list now has 221. `one-tap` 419278 reached the end of the machine's time, and has no verdict.
Entries that had shown the worst cases came first, and short ones filled the last minutes. The links were at most 4 ms late at p99, and 66 ms at worst.

| Part | Seed | Handoffs | Streams | Faults | Refused | Violations |
|---|---|---|---|---|---|---|
| `overlapping` | 419263 | 8,528 | 30,971 | 300 | 0 | None |
| `overlapping` | 335815 | 13,157 | 29,834 | 300 | 0 | 1 `broken_fallback`, 5 `long_wait` |
| `overlapping` | 736402 | 8,788 | 30,554 | 300 | 0 | 2 `broken_fallback` |
| `egress` | 419290 | 7,648 | 18,359 | 4 | 0 | **1 `lost`**, 4 `long_wait` |
| `taps` | 736403 | 5,650 | 19,775 | 41 | 3 | 10 `long_wait` |
| `udp` | 582022 | 3,196 | 8,985 | 16 | 0 | 4 `long_wait` |
| `overload` | 582021 | 1,191 | 6,617 | 2 | 132 | 1 `long_wait` |
| `crashes` | 419264 | 10,079 | 24,334 | 65 | 0 | None |
| `absences` | 183473 | 6,176 | 17,200 | 23 | 0 | None |
| `crowd` | 582019 | 1,012 | 7,313 | 0 | 0 | None |
| `one-tap` | 335830 | 2,400 | 5,898 | 60 | 0 | None |
| `one-tap` | 814222 | 1,980 | 5,840 | 60 | 0 | None |
| All | | 69,805 | 205,680 | 1,171 | 135 | 28 |

There was no case of P1 or P3, no wrong byte, no `silent_cut` and no packet that no decoy sends. On routes that were taken off the taps on purpose, 302 flows leaked.
`taps` missed its goals for skipped IP IDs and changed flow labels, as in [bug 21](../bugs/open/0021-marks-of-lost-emits.md).

Only extracts of the cases were kept, so each match below rests on times and counts.

| Cases | What the extracts show | Match |
|---|---|---|
| 1 `lost` | The relay's uplink was dead from 3 to 73 s into the stream. The program had its 2,227 bytes and a clean end at 8 s. The destination had its 998 bytes, and an error at 81 s | **Untraced.** It looks like [bug 3964](../bugs/fixed/3964-a-fin-became-a-reset-after-an-outage.md), whose fix these programs had. This was that fix's first run in a lab, so it may be incomplete |
| 3 `broken_fallback` | A gate was wiped 0.2 s before the claim, which got no reply. The client then heard nothing for 74 to 181 s | They fit [bug 13](../bugs/open/0013-late-owner-and-held-watch.md) |
| 24 `long_wait` | Uploads of 41 to 1,726 bytes a second, with waits of up to 295 s. The narrow user had 16, and 20 arrived whole | They fit [bug 314](../bugs/open/0314-long-wait-for-an-upload.md). The twelve that were read moved at least every 25 s |

The check counts these under overlapping faults, but not as violations:

| Flows | What the extracts show | Match |
|---|---|---|
| 8 with a break in their headers, in 419263 | Their relay was wiped while a tap was cut off. An IP ID was skipped 3.3 s later, as that tap came back | They fit [bug 3960](../bugs/open/3960-a-doubting-successor-skips-ip-ids.md) |
| 14 more, in 335815 | Their relay was killed while a tap was cut off, and an IP ID was skipped 0.7 to 1.2 s later | Perhaps the same, but untraced |
| 1 with an odd close, in 419263 | Its owner was paused for 1 s while the client was closing. The successor sent a FIN, and a reset followed 0.4 s after the client's | Untraced |
