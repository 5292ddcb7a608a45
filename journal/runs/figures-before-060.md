# The manual's figures from before 0.6.0

Subject: Testing

The [results page](../../docs/results.md) has only figures of the present release. These are its sections as they stood before the last measurements. Each says which version it measured, and several were never repeated.

## Pages for each relay core

The figure that matters most is how many page loads a second one core of a relay carries, with every byte checked. A rate counts only within three limits:
the median load takes at most 2 times as long as a direct one, the 99th percentile at most 3 times, and the wire carries at most 2 bytes for each useful one.
A failed load is infinitely slow.

`./run bench relay --only pages --taps 2 --rates N` offers N pages a second to one shard, pinned to one core, from hundreds of real client cores.
Versions 0.5.0 and 0.4.0 ran in turn on three fresh seeds, on a 32-core AMD EPYC VM with Linux 6.18.
Each cell has the pages carried a second, the median against direct, and the wire. Bold ones are within the limits.

| Seed | 0.4.0, 25 offered | 0.5.0, 30 offered | 0.5.0, 36 offered |
|---|---|---|---|
| 640276 | 25.4; 2.29x; 1.99 | **29.0**; 1.93x; 1.88 | 28.6; 3.46x; 1.83 |
| 610946 | 24.4; 2.09x; 1.90 | **29.4**; 1.80x; 1.90 | 30.6; 2.31x; 1.89 |
| 917004 | 23.7; 2.20x; 1.94 | **29.3**; 1.82x; 1.84 | 26.8; 3.77x; 1.81 |

No load failed, and the 99th percentile was at most 1.2 times the direct one. At 30 offered a page took 29 to 30 ms of the shard, against 36 to 39, and 36 ms of the taps, against 38 to 43.
Each version ran on its own rig, and that of 0.5.0 [shares a relay's links among more threads](../bugs/fixed/0800-one-link-thread-carried-a-relay.md). The [journal](final-check-of-050.md#pages-on-a-shard) has three earlier pairs.
The fixes up to 5b999a08 [cost a page about 5% more](cost-of-fixes.md#pages-and-the-relay-after-050) of both, and later changes [up to 2% of the shard](../decisions/shard-floor.md). A host that steals time spoils all of these: see the [journal](../decisions/relay-cost.md#on-a-noisy-host).
The goal of 120 is missed. **The figure is provisional while promise P5 is missed:** see [the classifier's scores](../../docs/results.md#the-classifier).

In [three pairs](../decisions/shard-floor.md#the-shipped-builds-in-turn) at 29 offered, this version's relay carried 27 to 29 pages a second, and that of 5b999a08 27 to 28. Undisturbed, its median was 1.8 times the direct one.
**With late handoffs or a busy host it was 2.6 to 2.8 times,** where the older relay kept to 2.

**The roofline.** On such a machine a page takes 11 ms of the kernel and 12 of the relay's own code, each measured without the other's cost. That allows 44 pages a second on a core that never waits.
Pages come in bursts, so the limits hold up to about two thirds of that. The [journal](../decisions/shard-floor.md) has each part, and the cuts that were tried.

## Tag checks

A tap can tell a tag from random bytes only by checking it. One check is an Elligator decode, an X25519 and a decryption.
These are two runs of version 0.1.0 on a 32-core Intel Xeon VM with AVX-512 IFMA and a busy host: `./run bench tags --seed 1`, and `--seed 2 --tags 100000`.
One hello in eight is tagged. Each figure is the median of seven rounds, on one core unless it says otherwise. libsodium's bare X25519 ran at 20,900 and 24,700 a second.

| | Checks a second | Against libsodium | Target |
|---|---|---|---|
| Batches of 32 | 158,000 and 195,000 (worst round 131,000) | 7.6x and 7.9x | 10x, missed |
| Batches of 8 | 124,000 and 161,000 | 6.0x and 6.5x | |
| With two station keys | 83,000 and 104,000 | | |
| Three threads, not pinned | 338,000 and 389,000 | 5.4x and 5.2x | 600,000, missed |
| Dismissing a hello that has no token | 22 and 25 million | | |

Without IFMA, a tap uses AVX2. In three runs of 0.5.0 on a 32-core AMD EPYC VM, one core made 58,000 to 64,500 checks a second, 2.1 to 2.2
times libsodium's bare rate, and three made 110,000 to 158,000. The target there is twice libsodium.

With IFMA, a lone check takes 47 to 56 µs. Over a million tags, the most biased of the 512 bits was 3.2 standard
deviations out, and the most biased of the curve's cosets 2.4, as for noise.
[journal/decisions/tag-checks.md](../decisions/tag-checks.md) says what limits the rate.

## The client

These figures are **version 0.3.0's**, from one run of `./run bench pages --visits 600 --seed 7351` on an 8-core VM, with 2 taps, 8 relays and mixed routes.
Direct figures are in brackets, and misses in bold. The [changelog](../../CHANGELOG.md) says how pages have changed since.

| | Five decoys | 50 decoys | 50, GET only | Target |
|---|---|---|---|---|
| Median page, s | 3.32 (1.77) | **3.02** (1.82) | 2.91 (1.80) | 2x; with 50 decoys 1.5x |
| Page at p99, s | 9.9 (25.0) | 9.2 (25.2) | 9.6 (24.7) | 3x |
| Wire bytes for each useful one | **2.03** | **1.804** | 1.72 | 2; 1.8; 2.2 |
| First byte from a cold start, s | 1.27 (0.46) | 1.39 (0.47) | 1.12 (0.49) | 1.5 |
| Download, Mbit/s | 35.9 (38.2) | 34.6 (20.7) | 34.9 (36.0) | 70% |
| scp, Mbit/s | **10.7** (25.9) | **12.9** (25.8) | **12.5** (25.9) | 70% |
| Upload, Mbit/s | **5.9** (8.9) | 6.6 (8.9) | **0.20** (2.8) | 70% |
| Stalls in 12 videos | 0 (16) | 0 (5) | 0 (9) | 0 |
| Median chat, MB an hour | **30.7** | 23.5 | **68** | 25 |

On symmetric routes, where all five decoys work, the median page took 3.00 s (1.88), at 1.85 wire bytes. The [whole run](client-runs.md) also missed targets for git, flash crowds,
flows a page, transfers' wire bytes, the delay of messages, the client's CPU, and the first page among 2,000 decoys.
Those decoys are the lab's own. [Surveyed real sites](../decisions/page-frontier.md#light-sites) gave slower pages and dearer chats and uploads.

## The classifier

**P5 is missed: a station's default persona, Chromium, scores 70.4%, and 68.2% if its sites of files have counts.**

| | All (95% interval) | `app` | `feed` | `files` | `news` | `photos` | Caught at 0.1% false alarms | 20 flows of one user |
|---|---|---|---|---|---|---|---|---|
| Without counts | 70.4% (68.9 to 71.8) | 69% | 64% | 59% | 78% | 70% | 4.0% | 98% |
| `--counts 100000` | 68.2% (66.6 to 69.7) | 68% | 66% | 56% | 72% | 68% | 0.3% | 97% |

Each row is [one run](../decisions/chromium-tells.md#the-whole-product) of 5eaad485 on a 32-core AMD EPYC VM, by `./run bench classifier --seconds 420 --seed 803557`, with the same recordings and 2.9 flows for each.
The weaker classifiers score 51 to 55%. The controls passed, but a run had only about 3,600 test flows of the 10,000 that P5 asks for, and scores grow with size.

**The persona `libcurl` scores 70.0%** (95% interval 68.9 to 71.1), from 58% on `photos` to 75% on `news`, at 3.1 flows for each recording. The weaker classifiers score 51 to 55%.
This is [one run](../decisions/present-load.md#libcurl-and-the-probes) of c110bba6 on a 32-core AMD EPYC VM, by `./run bench classifier --persona libcurl --seconds 390 --seed 918273`.
Its controls passed, but it had only 6,546 test flows of the 10,000 that P5 asks for. Twenty flows of one client together, which P5 does not cover, scored 96%.

These harder cases were last measured on 0.3.0 with `libcurl`, without pools, on 8-core EPYC VMs. The [journal](classifier-runs.md) has their commands, and the earlier runs.

| Case | Accuracy |
|---|---|
| `--flows orphaned` | 75.7% |
| `--decoys wiki`, a lone decoy | 87.0% |
| ... its plain flows, from clients that have only the starter | 99.2% |
| Profiles from idle decoys, in a small run | 83.0%, against 66.1% |
| `--no-jitter`, in a small run before 0.2.0 | 83.8% |

`./run bench probes --seed 4110` tried all 37 probes, on 4,470 ordinary flows and 3,636 refracted ones. None of its 77 comparisons showed a difference.

**A slow queue on the path makes flows easier to recognise.** With Chromium, `--clients 6 --queue-ms 10` scored 65.5% (62.6 to 68.2), and 76.3% (73.8 to 78.5) with `--sawtooth`.
These are [single small runs](../decisions/shortest-trip.md#before-and-after) of about 1,100 flows on five cores, so a run of full size would score higher.
The queues' shape is assumed. They also hide the planted delay of 1 ms, so that control fails there.

## The promise check

**The check fails.** This is `./run bench promises --labs 4 --seed 419263`, on 24 cores of a VM with Linux 7.3. For half of the run, builds and unit tests shared them.

| | |
|---|---|
| Handoffs; streams; faults | 130,045; 357,748; 1,604 |
| `leak`; `old_epoch`; other cases of P1 | 0; 1; 0 |
| `corrupt`; `clean_cut`; `lost` | 0; 0; 0 |
| `long_wait`; `silent_cut` | 47; 6 |
| `died_without_cause`; `unanswered` | 2; 0 |
| `harmed`; `broken_fallback` | 0; 1 |
| Cases of UDP; of service | 0; 0 |
| Packets that no decoy sends; flows with odd headers after a lone crash | 0; 1 |
| Streams refused | 8,355 |
| Leaks on routes that were taken off the taps on purpose | 589 |
| Flows that skip an IP ID in `taps`; `loss-1` (goal: as few as ordinary ones) | 3.1%; 3.1% |
| Fallbacks there while the taps are sound (goal: 2%) | 2.8%; 0.8% |
| A new stream after a lone crash, at p99 (goal: 2 s) | 1.3 s |

The [journal](check-after-the-fixes.md) has the causes, the runs of 0.5.0, and an independent record of clients under faults.

## The simulator and the model

**The simulator's check fails, on 36 flows in 328,774 handoffs,** by `./run bench sim --jobs 6 --seed 827451`. The decoy was never heard, and no stream had a wrong byte.
Of the 36, 34 are refused flows that got no page after their gate was wiped (bug 13). One client waited after a successor's abort, and one packet followed a reset, like bugs 1428 and 1544.
The [journal](simulator-after-the-fixes.md) has a full run of two million, on earlier code.

In [campaigns of 0.4.0](../decisions/simulator-judges.md#the-last-campaigns-of-040), 11 of 43,150 handoffs at a lone tap met `late-owner`, and a flow could stall when outages of links followed each other.
`./run bench rules --seed 1` catches all 12 missing safeguards. [fleet.md](../../docs/operate/fleet.md) has the simulated full fleet.

## The fleet in the simulator

The simulator shows logic and table sizes at full scale, but nothing of XDP or speed.

```sh
./run bench design_load                # pages, an outage and a surge: over 15 minutes on 32 cores, 128 GB
./run bench design_load --groups 2 --taps 6 --relays 6 --rate 120    # 9 core-minutes, 6 GB
./run bench scale --sizes peak flows   # up to 20 s without faults: 68 GB
```

`design_load` offers 3,000 pages a second to the real cores of 24 taps and 150 relays. Three runs of 0.5.0 with `--phases 7 5 4 2 2 2` carried **2,800** with none failed, and only **650 to 675** while a tap and a third of the relays were lost.
In a smaller fleet, half of [that fall](design-load.md#the-fall) came of a bug that has since been mended. Today the lost tap's group also [waits for it](../../docs/operate/silent-taps.md). All three were cut short, so they gave no page times and no count of leaks ([journal](design-load.md#the-full-size)).

Before 0.3.0, `scale` reached 45,900 new flows a second and 1.2 million at once, with no violation. Control traffic came to 7%, which misses its target of 5%.
The [journal](fleet-measurements.md) has all earlier runs and their misses.

## A tap

`./run bench tap` replays a trace through the real tap and a plain wire in turn, and compares every frame. The standard trace has 10 million flows
and 25,000 hellos a second at 40 Gbps; `--trace` takes a capture instead. It needs an idle machine whose wire carries about 70 Gbps.
These figures are of version 0.3.0, on a 32-core AMD EPYC VM with IFMA. No frame was lost, changed or reordered.

| Figure | Measured | Target |
|---|---|---|
| Flat out | 76.3 Gbps; the wire 110.5 | 40 |
| Cores for 40 Gbps, from that difference | 4.5 | 8 |
| Delay added at p99, median of three rounds | 5.3 µs; 17.2 and 12.5 in two more runs | 50 |
| The same under seven faults and floods | 2.9 to 12.1 µs; worst round 25.5 | 50 |
| Tags found; tokens found | 100%; 100%, but **99.95% in one run**, cause unknown | 100% |
| 64-byte frames against bare XDP | 99%; **76% if all are for decoys** | 85% |

**On a slower 32-core EPYC VM, which cannot keep 40 Gbps, the 50 µs are missed.** There 0.3.0 added 69 to 86 µs, and a build shortly before 0.4.0 added 69 to 79.
At 20 Gbps such a build added 10 to 21 µs, and missed about 0.2% of tags. [The journal](tap-past-runs.md) has the method and each run.

On a 32-core EPYC without IFMA, two runs of 0.5.0 carried 40 Gbit/s, harmed no frame, and added 38 and 31 µs at p99: `./run bench tap --only standard --rounds 3`, with seeds 184612 and 529147.
The first found every tag. The second, on a busy host, found **99.2%**.

## A relay

`./run bench relay` pins one shard to a core and checks every byte. `--only` picks `pages`, `overload`, `bulk`, `connections`, `shards` or `room`.
`./run bench tape` replays a shard's recorded inputs with no kernel. [performance.md](../../docs/results.md) has the pages that a shard carries.

These are three runs of `--only bulk connections`, with offloads off, on six cores of a shared Xeon VM. A shard pays for each packet, where a proxy hands the kernel 64 KB at once.

| For each core | Relay | HAProxy | Target |
|---|---|---|---|
| Bulk, Gbit/s | 2.05, 1.71, 1.67 | 2.16, 2.35, 2.24 | Equal, missed |
| New 100 KB connections a second | 1,077, 1,111, 1,132 | 846, 751, 759 | Twice, missed |

The rest are of version 0.3.0, on a 32-core AMD EPYC VM. [The journal](relay-past-runs.md) has the method.

| Figure | Measured | Target |
|---|---|---|
| Eight shards against one, on tapes | 6.7 times | 6.5 |
| Memory for 20,000 tunnels and 80,000 flows | 1.2 GB; 2.5 with 64 KB buffered in each tunnel | 4 GB |
| From offer to grant at 80% load, p99 | 2 to 3 ms | 1 ms and the backplane, missed |
| Useful rate at three times capacity, with the rig overloaded too | 73% of the peak; 55% with mostly new users | 90%, missed |
| Admitted users' p99 among those new users | Over 1% timed out | 3 times direct, missed |

## The handoff

These figures are of version 0.1.0, from `./run bench handoff --seed 2 --seconds 8` on 12 cores of a busy 32-core Intel Xeon VM.
The run loads one shard to about 80%, with two taps and split routes, and then moves the decoys nearer in the steps of `--slack`.

| From the offer's passing to the grant | p50 | p99 | Target |
|---|---|---|---|
| In all, over 1,875 handoffs | 1.27 ms | 2.29 ms | 200 ms |
| Less the backplane's nominal delay | 0.33 ms | **1.35 ms** | p99 1 ms, missed |
| Less its real delay, with the link simulator's lateness | 0.16 ms | 0.62 ms | p99 1 ms |

| Slack | 8 ms | 4 ms | 2 ms | 1 ms | 0.5 ms | 0 |
|---|---|---|---|---|---|---|
| Offers won, of over 1,000 each | 100% | 99.9% | 99.5% | 98.2% | 96.3% | 88.4% |

The target is 99.9% from 4 ms up, and a run of this size cannot show that it is met. Where the taps' daemons shared their cores with users,
only 95.5 to 99.8% won at 4 ms ([journal](../decisions/handoff-speed.md)).

## TCP

`./run test` replays recordings of real Linux sockets. Our stack gets the same input at the same instants, and every field of every packet must agree, within 2 ms. To record a script again, as root:

```sh
TCP_RECORD=1 build/bin/tcp_test --gtest_also_run_disabled_tests --gtest_filter='*Live/zero_window'
```

These figures are of version 0.1.0, from `./run bench tcp --seed 1000` against Linux 6.18 on a shared 32-core Xeon VM.

| Figure | Result |
|---|---|
| Scripts in which every packet agrees | 71 of 71 |
| Packets for each first difference, in random conversations | 4,789; 2,181 with 1% loss |
| The stack alone on one core: a 100 KB answer; bulk | 19 µs; 41 Gbps |

In later runs under QEMU (`tests/tcp/record_on_kernel.sh`), 82 of 91 scripts agree on Debian's 6.1, all on 6.12, and 89 on 6.18.
With BBR, each of 51 scripts has a recording that agrees, and 50 have one behind `fq`.
`./run bench stock KERNEL.deb...` lists nginx on those three kernels, but predicts only 43 to 77% of windows in uploads, so a site for uploads may be refused.

## Calls on the five decoys

**A voice call costs about 0.5 GB an hour** on the surveyed sites, and more where visits are heavier. Its packets cannot wait for a new visit, so from about eight datagrams a second the client keeps visits overlapping, planned for at most 1 Mbit/s each way.
A lone exchange took 0.6 s and 0.17 MB.
A browser's calls need the [whole device](../../docs/use/whole-device.md). Between two Chromiums, 99.4% of a voice call's packets were under 150 ms later than direct, in one run of `./run bench calls --browsers voice --clients 4 --seconds 20`.

| 50 datagrams a second each way | Under 150 ms later than direct | Later by: median; p95 | Lost | GB an hour (direct) | Flows a second |
|---|---|---|---|---|---|
| 100 bytes, up | 99.4% | 15; 60 ms | under 0.01% | 1.5 (0.05) | 2.5 |
| 100 bytes, down | 99.5% | 15; 58 ms | 0 | | |
| 1,200 bytes, up | 97.7% | 23; 84 ms | 0.5% | 2.8 (0.44) | 4.4 |
| 1,200 bytes, down | 98.9% | 15; 57 ms | 0.07% | | |

That is `./run bench calls --seed 48211` on two cores: eight users for a minute each, with the cost of both directions. Calls need a decoy whose visits are many small requests.
Where none takes uploads, voice still meets the 150 ms, but only 79% of 1,200-byte datagrams upward do (`--get-only --routes mixed --clients 4 --seconds 30 --seed 7305`).

## 174 daemons

`./run bench fleet --run full|surge|soak` runs up to 174 daemons under faults, a tenfold surge, or 30 minutes of churn. Up to 0.3.0, on 4 to 32 cores, the first two broke no promise, but several targets were missed.
Pages took up to 3.2 times the direct time, and up to 2.3% of handoffs were lost during a replay or a cut. Only 34% of 535,000 hellos a second were checked in time. A refused user got a page only 117 s after the surge. In the [latest soak](../bugs/open/1471-a-relays-memory-is-not-all-counted.md), relays' memory grew by 10.3%, against a limit of 10%.

On 0.3.0 the model's search covered 15 million states, with no error. Once the lab's `news` had `ETag`s of other lengths than its profile's, the classifier told it at over 90%.
