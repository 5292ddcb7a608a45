# One tap, and one relay, at their design load

Subject: Scale, and versions compared

## The question

Does one tap carry 125 pages a second beside 25,000 ordinary handshakes, within P3's 50 µs? And does a relay grow with its shards, at 85% of linear?

`./run bench one_node` has one tap, one relay and the [cheaper crowd](../decisions/cheaper-load.md), with Chromium's persona and `lab-web`'s pages. Every byte is checked.
The ordinary traffic is 200,000 frames a second, or 0.9 Gbit/s, through [the same queues](../decisions/tap-queues.md#measuring-p3-beside-pages) as the pages. That is far from a link's 40 Gbit/s, for which no cores are left.
A step counts the pages that end in 16 s, after 6 s of filling. Slow pages are then still under way, so a sound step carries 92 to 99% of what is offered. Each row ran once.

## A relay's shards

On a 32-core Xeon VM with IFMA and Linux 7.3, at 22fa0640, with the guided relay and seed 7311. The first two ran side by side on separate cores. The tap had one link core, and a backplane core for each shard.

| Shards | Offered; carried | Of linear | Median against direct | Failed | Shards busy | A shard's ms a page |
|---|---|---|---|---|---|---|
| 1 | 30; 29.8 | | 1.57 | 0 | 79% | 26.5 |
| 2 | 60; 56.6 | 95% | 1.56 | 0 | 71% | 25.1 |
| 4 | 120; **116.8** | **98%** | 1.63 | 0 | 72% | 24.6 |

A page costs no more with four shards than with one. They were not driven until they failed: at 120 the rig's 18 cores were 85% busy.

## The tap, beside ordinary traffic

The same machine and code. The tap had three link cores and one checker. The plain wire's p99 was 18 to 24 µs.

| Backplane cores; shards | Offered; carried | Median against direct | Failed | Plain flows | Added at p99, µs | The busiest backplane core | The rig's cores |
|---|---|---|---|---|---|---|---|
| 2; 5 | 100; **91.6** | 1.81 | 0 | 5.4% | **49** | 79% | 82% |
| 2; 5 | 125; 90.1 | 4.35 | 1 | 14% | 95 | 86% | 92% |
| 2; 5, disturbed | 100; 62.9 | 5.48 | 0 | 8.3% | 90 | 79% | 75% |
| 2; 5, disturbed | 135; 80.9 | 6.72 | 9 | 19% | 315 | 85% | 96% |

**No ordinary frame was lost or changed,** of 3.3 million in each run. The disturbed runs shared three of their shards' cores with other programs. A run of 135 on four shards was cut off after 100 s, with no result.

At 125 the rig's cores were 92% busy, and the backplane core that served three of the five shards 86%. 2,119 watches were late, and claims took up to 50 ms at p99. Lost races are plain visits, which fill the rig in turn.
The likely cause is that watches and claims waited behind Emits on that core. With a core for each shard, in the first table, no flow was plain at 120 and claims took 5 ms. That is now the benchmark's layout.
But that run had no ordinary traffic either, and every run with it had such late claims, so the two causes are not told apart. **The new layout has not been run beside ordinary traffic on this machine.**

So 125 is missed, after three attempts to move the limit: [polling with no interrupts](../decisions/tap-queues.md#measuring-p3-beside-pages), draining the client's port, and more backplane queues.

## On a slower machine

A 32-core EPYC VM without IFMA, with Linux 6.18 and the plain relay. There a page costs the rig about 190 ms, and 125 on the Xeon. It had four shards and four backplane cores, and two checkers beside ordinary traffic.

| Link cores | Ordinary traffic | Offered; carried | Median against direct | Failed | Plain flows | Added at p99, µs | The rig's cores | Cores withheld by the host |
|---|---|---|---|---|---|---|---|---|
| 1 | None | 72; 69.7 | 1.63 | 0 | 0.1% | | 69% | 1.0 |
| 4 | Yes | 55; 52.3 | 1.74 | 0 | 2.3% | 71 | 83% | 6.6 |
| 3 | Yes | 75; 67.9 | 2.54 | 0 | 3.2% | 130 | 92% | 5.6 |

No ordinary frame was harmed there either. The tap shed 251 and 100 of about 420,000 hellos. Earlier one checker was 95% busy, and shed 2,758.

## What a page costs the tap

The first of those rows was sampled with `--profile`. The floors are [the earlier ones](../decisions/tap-cost.md#the-roofline), for a Xeon: a page is 4.2 MB in 3,400 Emits, and 2,400 packets from the client.

| ms a page | EPYC, 70 pages a second | Floor with a card | Whose |
|---|---|---|---|
| The cables' far ends | 8.6 | 0 | The rig's |
| Programs | 8.5 | 1.8 | The tap's |
| The veth's copy before XDP | 4.6 | 0 | The rig's |
| Wake-ups | 3.0 | 0 | Any machine's that is not full |
| Polling and redirecting | 2.9 | 0.6 | The tap's |
| Forking | 1.4 | 0 | The tap's |
| Daemon | 1.3 | 0.4 | The tap's |
| **Sum** | **30.3** | **2.8** | 14.1 are the tap's |

Samples miss interrupts, so the cores' own clocks gave 40 there. On the Xeon at 117 pages a second they gave **24**: 6.2 for the link, 16.0 for the backplane and 1.9 for the daemon.
That is no less than the 25 of the one-queue rig, though it now includes far ends that had cores of their own. **A page has not become cheaper.**

In bulk downloads on the Xeon, an Emit took 2.3 µs of the backplane's thread, and its programs 0.6 of those. Most of the rest was copies, and a fresh page for each frame.
So halving the programs would save an eighth, and [the cuts that were tried](../decisions/tap-cost.md#a-cheaper-mac-not-kept) gave 2%. None was tried again. What remains is best judged on a real card.
