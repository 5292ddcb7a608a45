# How near a shard is to its floor, and what surveyed sites cost it

Subject: A relay's speed

## Problem

The aim was 1.25 times the pages of 5b999a08 on a core, by a cut that gains a tenth alone and moves no packet in time. **It is missed: none of ten cuts gained a tenth.**
Three things were also feared: that a page had become 5% dearer since that commit, that the Chromium persona costs 46 ms where libcurl costs 34, and that a flow's set-up dominates on surveyed sites. Only the first holds, and in part.

Unless it says otherwise, a figure is of the plain relay, on a 32-core AMD EPYC VM without AVX-512 and with Linux 6.18. The load is that of `./run bench relay --only pages --taps 2 --seed 38001`.
That machine's speed moved by a quarter between runs, in every part alike, whenever its host was busy. So most cuts took turns of 53 ms within one run, and `perf`'s samples of the shard's core were split by their time. That resolves about 2%.

## What has become dearer

- The 5% come from [a pair of commits](../runs/cost-of-fixes.md#pages-and-the-relay-after-050) that both lie before 5b999a08.
- The 46 ms were taken at 15 pages a second, and the 34 at 26. A lighter shard pays more for each page with any persona. On tapes, Chromium's profiles cost 7.8 to 8.3 ms a page and libcurl's 7.8 to 8.4 (Xeon).
- With the same rig, clients and recordings, a page at 26 offered cost 5b999a08's relay 32.5 ms and today's 31.2. The table below has both. The narrow receive window, the first suspect, does not show.
- Tapes resolve more. Each version recorded two with its own clients, from the same profiles, and both replayed them side by side on each of four Xeon cores. Today's took 1.02 to 1.05 of the time, start-up included, which is at most about 2% of a shard.
  A third of that is in the draw of a visit, a quarter in libraries, and an eighth in fetching a larger voice. Cover, flows and datagrams for a page were within 1.3%.
- Past the limits the two differed in one pair, which was not repeated. Of 33 offered, the older carried 29.3 at 2.01 times the direct time, and today's 25.8 at 3.48. Today's ran in the machine's first lab, whose memory was new. On another machine the older carried 22.0 of 30, at 3.56.

| ms a page, at 26 offered | 5b999a08 | Now | Floor, from [an earlier estimate](shard-io.md#where-the-time-goes) |
|---|---|---|---|
| Logic | 14.1 | 13.2 | 3 with warm caches, which no full shard has |
| Ciphers, MACs, sums and copies | 3.8 | 3.4 | 1.2 with AVX-512 |
| Sending | 3.4 | 3.2 | 1.3 |
| The kernel's receiving, and reads of destinations | 5.1 | 5.0 | 2.9 |
| Reads of the backplane | 1.3 | 1.3 | 0.3 |
| Other socket calls | 1.4 | 1.3 | |
| Interrupts and sleeps | 3.2 | 3.1 | 0.3 |
| Page faults, in the machine's first lab | | 0.6 | |
| **All** | **32.5** | **31.2** | **9** |

## The roofline

| If a page cost only | ms | Pages a second |
|---|---|---|
| Each part's floor, on a faster machine | 9 | 110 |
| The kernel's work for packets and sockets, as above | 10.8 | 93 |
| The relay's own code, on a tape with no kernel, while the host was busy | 11.9 | 84 |
| Both, with no sleep and no cache lost to the other | 22.7 | 44 |
| The least seen in the lab, with 40 offered and the limits missed | 24.8 | 40 |

The limits hold only up to about 29, since pages come in bursts. With 33 and with 40 offered the core was still only 90 to 91% busy, but the shard had begun to ration, and the median was over three times the direct one.
To ration later would raise the number, at the price of more late packets. That was ruled out.

## Cuts

f48488cf has the first seven. The first five rows are from two runs at 22 offered, with rounds forced. The host was busy, and a page cost 39.6 and 39.3 ms without any cut.

| Cut | Time, against without | Why so little |
|---|---|---|
| Build each flow's packets 2 ms ahead, and hold them until they are due | 1.00, 1.01 | On a tape it halved the flows' turns for 1%, and 15 ms ahead gave 4%. The work is for each packet, not for each turn |
| Collect ACKs every 2 ms and look at destinations every 4, not both every 1 | 1.00, 0.99 | Bytes and packets cost the kernel, and calls do not |
| Rounds of 382 µs, not 191. Only a bound, since it moves packets | 0.98, 0.98 | All of it is in sending |
| No polling of the port by the shard | 1.00, 0.99 | |
| Spin to a round's end, with the spinning not counted | 0.96, 0.96 | Nearly half of that is the sleeps themselves, which a full shard has not got |
| The program's code in huge pages; one pair of whole runs | 1.01 | As on tapes. The guess was that the kernel's turns would make it matter |
| A second socket, to which a filter sends what need wake nobody. It is read within 1 ms. One run at 6 offered | **0.91**: 52.6 ms against 57.8. On the Xeon with surveyed sites, 0.98 | See below |
| Train the guided build on surveyed sites too; on a tape of them | 1.00 | |
| Find every message's flow by the shortcut, and fetch it ahead (663c037d); on that tape | 1.00 | |
| And open the client's own TLS records with libipsec-mb (663c037d) | 0.98 of the tape, so 0.99 of a shard | |

io_uring was not built again. It [lost for sending](backplane-io.md#four-more-ways-through-the-kernel), and all other socket calls together are 13% of the time, of which most is copying and freeing that it would keep.

### A light shard

At a fifth of its load a page costs 58 ms, of which 20 are interrupts and sleeps. The rig's ports interrupt 6,000 times a second whatever the load.
Of 5,200 wake-ups a second with 5 pages on surveyed sites (Xeon), 40% were to send a packet at its time, 30% for handshakes, 18% for ACKs and replies that could wait, and 4% for destinations.

The second socket takes what can wait, but needs a wake-up of its own for that, and an empty read beside each urgent one. It does nothing for a shard in rounds. It would also make answers late for a decoy within 1.5 ms.
A shard has its core to itself, so the time that a light one saves serves nobody.

## Surveyed sites

| Chromium's persona | Offered; carried | Median against direct | Wire | Flows a page | Shards' cores | Taps' cores |
|---|---|---|---|---|---|---|
| One shard | 20; 19.3 | 1.59 | 1.94 | 43.5 | 0.83 | 1.13 |
| | 24; **24.3** | 1.60 | 1.95 | 42.2 | 0.90 | 1.32 |
| The same, while the host withheld 4.5 cores | 28; 23.4 | 3.00 | 1.83 | 37.1 | 0.94 | 1.33 |
| Three shards, and 2,000 idle users | 20; 19.4 | 1.56 | 2.02 | 63.9 | 1.77 | 1.43 |

No load failed. The last row counts the idle users' bytes and flows with the pages'. Alone, 667 idle users opened 134 flows a second and kept a shard 31% busy, half of it with interrupts and sleeps.

**A flow is not the main cost.** In two runs on the same busy host, a page cost 46.7 ms with 43.5 flows and 39.5 with 12.6. That is at most 0.23 ms a flow, and a fifth of the shard's time for all of a page's flows.
On a tape, set-up is 30% of the relay's own code. Its largest parts are the search for the offer with 5%, the draw with 2.7%, the route's distance with 2.4% and the TCP replica with 2%.
So a cut of a tenth would have to remove most of it. A flow's 34 datagrams in and 16 out, pings included, cannot be fewer without a change to the taps.

The same runs showed [bug 3800](../bugs/fixed/3800-an-idle-relay-seemed-late.md).

## The shipped builds, in turn

The guided relay of 22fa0640, with its taps, against those of 5b999a08. Both had the later rig and clients, and profiles that each had learned from the same recordings. 29 pages a second were offered.
The runs waited 15 s for the last loads, where the benchmark waits 25. In each, one or two loads were unfinished then, so none counts as within the limits.

| Seed | Relay, in the order run | Carried | Median against direct | Wire | Plain flows, % | Shard, ms a page | Taps' | Cores withheld |
|---|---|---|---|---|---|---|---|---|
| 38103 | 5b999a08 | 27.9 | 1.96 | 2.66 | 11.7 | 28.7 | 39 | 0 |
| | 22fa0640 | 29.1 | **2.80** | 2.38 | 10.7 | 25.9 | 34 | 0 |
| 38104 | 22fa0640 | 27.5 | 1.81 | 1.91 | 0 | 27.5 | 34 | 0 |
| | 5b999a08 | 26.9 | 1.93 | 1.92 | 0.2 | 29.9 | 38 | 3.9 |
| 38105 | 5b999a08 | 27.6 | 1.97 | 1.93 | 4.4 | 31.4 | 43 | 5.8 |
| | 22fa0640 | 27.2 | **2.60** | 1.74 | 0.8 | 31.5 | 42 | 6.4 |

A page costs the shard no more. **But in both disturbed pairs the later relay's pages were a third slower or more**, with 12 to 14% less cover, as in the pair at 33 offered above. That looked like earlier rationing, and [was traced later](stalls-are-not-load.md).
With seed 38103 both lost a ninth of their flows as `watch_late`, which was not traced either.

| Surveyed sites, 22fa0640 | Seed | Offered; carried | Median against direct | Wire | Flows a page | Shards' cores | Bursts over 0.5 ms late, % | Unfinished |
|---|---|---|---|---|---|---|---|---|
| One shard | 38106 | 25; 24.4 | 1.71 | 1.71 | 30.2 | 0.77 | 2.8 | 1 |
| | 38107 | 25; 24.3 | 1.72 | 1.65 | 32.5 | 0.78 | 1.0 | 0 |
| | 38108 | 28; **27.1** | 1.64 | 1.72 | 34.3 | 0.85 | 5.4 | 0 |
| Three shards, and 3,000 idle users | 38102 | 30; 30.1 | 1.51 | 1.84 | 51.1 | 1.74 | 0.2 | 0 |

These clients have a newer forecast than those above, and use fewer flows for a page.
