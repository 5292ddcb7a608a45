# The fleet in cells, and where its time goes

Subject: Scale, and versions compared

## The question

One machine of 32 cores is full at about 50 pages a second, and the rig fills it first. The last run of the whole fleet collapsed at 248, before flows that meet a queue were served.
Only more machines can say whether pages now grow with the fleet, and where a page's time goes at that size. The plan was one cell, then eight, and 64 only if those carried 85% of linear.

## The bed

A cell is two AMD EPYC VMs. One of 8 cores has a crowd of 256 users, their five decoys and their tap. One of 4 cores has a relay of one shard and its origin. Only the backplane crosses the network, which is a software overlay.
Each eight cells also have a judged edge of 32 users with Linux's TCP. The code is 67ff0136, with the plain relay, the libcurl persona and `lab-web`'s pages. Each size ran once.

```sh
./run spread prepare plan inventory --clients 32 --users 256 --groups 64 --routes symmetric --seed 111 --max-tunnels 4000
./run spread run plan ADDRESS out --start TIME --seconds 150 --rates 8 8 12 16 20
./run spread judge plan results --phases 5 --explain 33 60
```

Seed 111 is the first after 52 whose decoys all lie 10 ms away or more, since a claim takes 4 to 8 ms on the overlay.

**This is not the full size,** which is 3,000 pages a second. A page costs this rig about 400 ms of a crowd's machine, so that needs over 2,000 cores, and the lab's addresses allow 64 route groups. 64 cells are 832 cores.

| Cells | Offered | Carried | Median, s; against direct | Failed | Plain flows |
|---|---|---|---|---|---|
| 1 | 8 | 3 | 28; 17 | 37% | 49% |
| 8 | 64, while it fills | 52 | 3.9; 2.3 | 0 | 5% |
| | 96 | 88 | 5.0; 2.9 | 1.6% | 6% |
| | 128 | 109 | 5.1; 2.9 | 10% | 7% |
| | 160 | 120 | 7.2; 4.2 | 11% | 11% |
| 64 | 512 | **492** | 4.0; 2.4 | 2.6% | 8% |
| | 768 | 655 | 4.4; 2.6 | 7% | 10% |
| | 1,024 | 772 | 6.5; 3.8 | 15% | 19% |
| | 1,280 | **817** | 11; 6.5 | 13% | 22% |

The lone cell is no base: its relay's host withheld 60% of its time. 64 cells carried 93, 89 and 85% of eight times what eight did, at 12, 16 and 20 a cell.
**The fleet no longer collapses, but 1,000 pages a second with under 0.1% failed is missed.** A page fails after 60 s. The last row's share is too low to compare, since its late pages finished after the load had stopped.

## Where the time goes

At 512 pages a second on 64 cells, for the 13,805 pages that began in 27 s. The limit is the same page, loaded directly over the same user's link. That is its round trips and its bytes at the link's rate, and a proxy cannot beat it by much.

| | Median | 90% | 99% | Last |
|---|---|---|---|---|
| **A page, s** (of the 97.4% that loaded) | **3.91** | 11.8 | 45.2 | 59.9 |
| The limit | **1.67** | 4.75 | 19.7 | 58.4 |
| Its first connection; the limit | 0.66; 0.28 | 1.12; 0.39 | 7.9; 0.69 | 34; 2.4 |
| Its document; the limit | 0.30; 0.14 | 0.69; 0.24 | 6.9; 0.42 | 38; 1.9 |
| All that the document names; the limit | 2.85; 1.19 | 9.5; 4.3 | 36; 19 | 59; 57 |
| Relays' machines, % of their time: in programs | 10 | 11 | | 13 |
| In the kernel, which is mostly sending and receiving | 27 | 31 | | 33 |
| On disk | 0 | 0 | | 0 |
| Withheld by their hosts | 7 | 31 | | 61 |
| Idle | 53 | 61 | | 71 |
| Crowds' and taps' machines: in programs | 16 | 23 | | 41 |
| In the kernel | 25 | 29 | | 42 |
| On disk | 0 | 0 | | 0 |
| Withheld by their hosts | 7 | 25 | | 47 |
| Idle | 49 | 62 | | 68 |

Shares are from each machine's `/proc/stat`. By each program's own clock, a page cost the relay 55 ms and the tap's ports 46. The rig took far more: its link simulators 204, the crowd 130, the decoys over 60, and the overlay 68.
A shard that is kept full needs 25 to 29 ms, so 64 shards could carry 2,200 to 2,500 pages a second. At a fifth of that load it wakes for fewer packets at a time.

**The typical page waits.** Machines are half idle, and the relay computes for 1.4% of the page's time. Of the 2.2 s that it takes beyond the limit, about three quarters pass while the document's objects come.
This run does not show what they wait for. In a trial with real browsers, by a model, it was room in a visit, ordered when the wave had already been asked for.

**The tail is a starved machine's.** The slowest 1% all failed. Directly they took 2.3 s against 1.7, so they were not much harder pages, but 42% of them were in one cell.

| Offered | Cells whose crowd's machine was a quarter idle or more; failed there | The other cells; failed there |
|---|---|---|
| 512 | 57; 0.6% | 7; 19% |
| 768 | 54; 3.0% | 10; 31% |
| 1,024 | 39; 3.1% | 25; 35% |
| 1,280 | 25; 2.3% | 39; 21% |

Most failures are thus the rig's: a crowd without cores is late with its offers, and its plain flows make more work. But one part is the product's. A relay that had 60% of its time withheld rationed, but went from 257 tunnels to 424 and kept 270 users in line. Two others that were looked at had no line.

## What to speed up

1. Order room before a wave needs it. That is most of the typical page's gap.
2. Have a starved relay send its users away.
3. Make the rig cheaper, above all its link simulators. Until then a larger run measures the rig.

## The promises

In 60,737 judged handoffs and 202,307 streams on 64 cells, no decoy was heard and no byte was wrong. The overlay lost 347,754 datagrams. The judge found 14 cases, all at over 512 pages a second.

| Cases | What the record shows |
|---|---|
| 2 `silent_cut` | A destination waited 60 s for its client's FIN, while a download crawled on a starved relay: 108 KB in 86 s, and 188 KB in 76 s. No byte was lost |
| 2 ordinary flows harmed | Each missed packets around second 124 at `tap45`, whose machine was 6% idle. Both finished. The log of lost datagrams does not explain them, so this breaks P3 |
| 8 breaks in a timestamp | All in the real decoy's own handshake, before the takeover. Seven were at that tap, within 40 ms. Three ordinary flows had the same |
| 1 break in an ACK, and 1 RST that answered no segment | Both at `tap57`. The RST came 1.2 s after the client's last ACK, on a way whose round trip had grown to over 0.8 s. The break is [bug 3721](../bugs/fixed/3721-an-owner-acknowledged-less-than-its-decoy.md). The RST was not traced further |

The two smaller runs each had one break in a flow's headers. On eight cells it was an IP ID out of order; the lone cell's was not read.

These runs took 169 core-hours.
