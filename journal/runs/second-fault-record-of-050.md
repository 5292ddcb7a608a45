# A second record of clients under faults, for 0.5.0

Subject: Testing

The [first record](fault-record-of-050.md) was starved of cores, and came before pools and the whole device. The tester was a model that had written none of the product.
It built f1aebd9 once, and took the judge of baf848a after the first three parts. **No later commit was recorded, mends of these findings included.**

It found no wrong or repeated byte, no stream lost but with its relay or client, and no decoy heard on a tapped route. It found four bugs, 790 to 793, and a part of the benchmark that tested nothing.

## Method

Two to four labs at a time shared six cores, which were 54% idle on average. Three runs had under a third: the first two, beside a build, and `loss-2`. So `crashes` ran once more. Every seed was drawn by lot.

Rows in code type are `./run bench promises --part PART --seed SEED --seconds S`, with `--clients` of 4 to 6 and the unguided relay.
The others are scripts outside the tree. Both ends of each stream check every byte and log how it ended. Captures at the censor and at each decoy are compared packet by packet, and the decoys mark their frames.
Most of those runs also carried kept `http://` connections and UDP.

| Trouble | Seed | Load, s | Streams | Handoffs | Faults | Idle |
|---|---|---|---|---|---|---|
| Relays, taps, clients and routes | 366981 | 180 | 391 | 848 | 25 | 24% |
| `crashes` | 157441 | 200 | 9,812 | 5,723 | 50 | 19% |
| One tap of three dead, cut, deaf, mute or slow | 685089 | 240 | 1,149 | 1,111 | 66 | 58% |
| Whole device | 891657 | 120 | 185 | 706 | 19 | 54% |
| `taps` | 354375 | 200 | 9,205 | 2,500 | 33 | 57% |
| Swaps; taps' daemons fail | 688722 | 150 | 1,289 | 1,417 | 26 | 49% |
| `ends` | 646578 | 200 | 7,578 | 5,113 | 45 | 45% |
| Tiny streams, GET only; relays fail | 231040 | 200 | 3,589 | 1,201 | 38 | 57% |
| Pools; relays fail | 279742 | 240 | 1,248 | 2,082 | 26 | 57% |
| `absences` | 571983 | 150 | 5,714 | 2,594 | 17 | 54% |
| One tap of three slow | 871678 | 150 | 224 | 497 | 49 | 57% |
| `pairs` | 963502 | 150 | 5,790 | 2,603 | 15 | 54% |
| Seats, `max_flows = 30` | 836191 | 200 | 692 | 1,305 | 13 | 59% |
| Whole device | 126758 | 240 | 385 | 1,147 | 103 | 64% |
| `links` | 491044 | 120 | 4,534 | 2,805 | 15 | 65% |
| Swaps; cuts and wipes | 297741 | 200 | 369 | 1,259 | 32 | 53% |
| A pool rolls until full; relays die | 319378 | 420 | 1,162 | 2,562 | 36 | 55% |
| `changes` | 682420 | 120 | 4,785 | 2,142 | 20 | 43% |
| All faults and the censor, two shards | 304444 | 240 | 399 | 2,405 | 72 | 51% |
| Tiny streams; overlapping faults | 569912 | 200 | 1,086 | 1,106 | 91 | 55% |
| `stalls` | 216070 | 120 | 5,079 | 1,363 | 120 | 53% |
| Up to four taps of five away | 185273 | 240 | 1,316 | 1,181 | 185 | 54% |
| `overlapping` | 205204 | 300 | 11,829 | 4,048 | 250 | 52% |
| Swaps; cuts and wipes | 411267 | 200 | 887 | 1,385 | 33 | 51% |
| Whole device | 307271 | 240 | 627 | 1,458 | 46 | 53% |
| `overlapping` | 740378 | 300 | 11,453 | 5,908 | 250 | 41% |
| `one-tap` | 475498 | 60 | 2,651 | 918 | 60 | 46% |
| `loss-2` | 329104 | 100 | 3,285 | 966 | 0 | 27% |
| `taps` | 786250 | 200 | 6,205 | 2,332 | 33 | 46% |
| `dip` | 795264 | 147 | 0 | 1,173 | 0 | 68% |
| `skew` | 316007 | 120 | 4,434 | 1,707 | 100 | 54% |
| `crashes` | 369622 | 160 | 8,550 | 4,500 | 40 | 70% |
| **32 runs** | | 6,107 | 115,902 | 68,065 | 1,908 | |

That is 102 minutes of load, within 51 by the clock. Reroutes count as faults. `skew` 124232 stopped twice before it was judged (bug 793).
The tester deleted the captures of 297741 by mistake, so only its streams were judged.

## The promises

| Promise | Verdict | Evidence |
|---|---|---|
| P1: the decoy is silent; no gap; one byte for each number | Held on tapped routes | 298 flows heard their decoy after their routes had left the taps (bug 10). For 110 of them, in 126758, the script had taken all three taps off the routes; the first came 30 ms after that. |
| P2: exactly once and in order | Held | 4.2 GB of streams. 83 further connections at destinations brought no byte. |
| A stream is lost only with its relay or client | Held | |
| A cut never looks clean | Held, as documented | 16 programs were not told of a cut upload. Each had closed, or had seen the end first. |
| A dead relay's flows close normally | Held in lone crashes | Of all 12,029 orphans, 9 were aborted, and 1 closed unlike its decoy. That one was not traced. |
| Nobody waits 60 s with no byte and no error | **Broken** | 2 by bug 790. 13 programs and 5 destinations by bug 314, behind decoys with little room or a small seat. |
| A killed client's destinations are reset after 58 s | **Late** in 3, at 65 to 69 s | The censor was freezing flows. The dead client's kernel still delivered bytes 11 s later and more, which probably explains it. |
| A new stream within 2 s of a lone crash, at p99 | Held | 1.9 and 1.1 s. Each run had under the 300 users that the benchmark asks for. |
| P3: ordinary flows lose nothing | **Broken at fences and wiped taps**, as documented | 293 of about 14,600 at a fence. 102 plain flows, ordinary or refused, beside a wiped tap (bug 33). None elsewhere. |
| P4: a refused flow works | **Broken** | 9 by bug 791. 575 lost packets at a fence. 19 flows got no answer: 5 were censored, and 14 were beside a tap that was cut, wiped or unplugged. Those were not read one by one. |
| Only packets that the decoy could send | Held, but for bug 21 | In the benchmark's parts, 1.7% of refracted flows skipped an IP ID, against 0.4% of ordinary ones. |
| No log names a user or destination | Held | |
| Handoffs go on about 2 s after a tap falls silent | Mostly | Within 2.7 s in 13 of 17 lone outages, and within 5.5 s in all. Most routes still crossed that tap. |
| A fence ends a second after the tap is heard | **Broken** if half of the taps were wiped | Bug 793 |
| Seats: no stream is refused or reset | Held | Eight users, with rationing throughout. 88% of datagrams were answered between faults. |
| `relay swap` keeps streams | Held | 43 swaps that exited with 0, and 28 restarts. A swap straight after the restart is refused as `down`, and works a second later. |
| Frames in a cookie arrive once | Held | 3,589 tiny streams with GET only. By their times, about 400 were opened by a first request. |
| Kept `http://` connections | Held | 22,082 whole answers, 4,337 just after a change of site. None was another's, and no request arrived twice. 489 cut bodies showed as cut. |
| UDP: never wrong, doubled or from another address | Held | Of 79,710 sent, 61,729 arrived and 60,533 were answered. Losses were not judged. |
| Pools roll while relays die | Held | One filled its 32 slots, closed 7 and refused more. Batches waited while a relay was down. In 279742, successors finished 80 flows whose seeds name a recording. |
| The whole device sends only flows to decoys | Held, but for one query | 847,287 packets to decoys, through 30 kills and 15,526 tries to bind the real address or send elsewhere. With no station in reach, the IPv6-only client itself sent 12 plain queries for `ipv4only.arpa`, which the client's guide documents. |

## Findings

| Bug | What happens | Cause |
|---|---|---|
| 790 | If `refract-device` itself gets SIGKILL, a program that only reads waits for good, even after the next `up`. | Only the script's exit trap aborts connections. Killing the client alone is safe. |
| 791 | About 1% of visits to `photos` idle until 9.3 s after their start, so Apache closes first. These were all 7 cases of `broken_fallback`, and they match the first record's idle visits. | The learner calls a visit abandoned if an answer seems to come over 1 ms after the close, by times that it has shifted by the capture's distance. One recorded handshake had an ACK 3.1 ms late. That visit's whole length became a timer. Learned from the decoy's capture alone, 129 of 400 draws had such a timer. |
| 792 | One tap that is 300 ms slow makes lightly loaded relays ration, and users wait up to 20 s for a turn. It went on for 35 s after the tap was quick again. | By reading: a Measure with no answer in 150 ms counts as a queue, though pings take as long. Seeds 685089 and 871678. |
| 793 | Two of four taps are wiped, and are both away for a second, after a relay's restart. All four then give 503 for over 60 s, and name a running relay as the cause. Handoffs go on. | The other two lose their leases, so no witness is left, and by the rules all wait for 270 s. `--part skew --seed 124232 --seconds 120 --clients 4` |

`skew` shifted only the monotonic clock, and nodes now read the boot-time clock. For 316007 the tester shifted both, and it passed.

Wrong guesses on 791 were `Expect: 100-continue` and a lost wake-up, since every case had uploaded over 1 MiB. That was only the size of the one recording's first call.
The scripts also convicted two IP IDs of 0. Both followed both FINs, where Linux answers from TIME-WAIT, so the rule was widened to that.

## The judge that knows leases

The old and the new judge read the same two records of `overlapping`, as they were and with one flaw planted in each flow.

| | Flows | The new judge lets off, and the old does not |
|---|---|---|
| A leak; a rewritten byte | 9,957 each | 0 |
| An ordinary flow with a forged packet; a reset; a client's packet lost | 1,860 each | 0 |
| An ordinary flow with a decoy's packet lost in mid-life | 1,860 | 44 |
| The same, 20 ms after its SYN | 1,860 | 3 |
| As recorded | | 649 `unwatched`, and 38 `harmed` that are now printed as held at a fence |

So it is as strict on leaks. On ordinary flows it is weaker at fences, by design. It sets no bound on flows that a fence breaks for good; there were none.
Both runs still exit with 1: both for bug 314, and one for bug 791 too.

## Not checked

P5, the taps' 50 µs, Chromium's persona, BBR, sanitizer builds, a full backplane, drifting or stopped clocks, systemd, direct sites, a share's expiry, the reuse of a pool's slot, and that no share goes out twice as unplayed.
