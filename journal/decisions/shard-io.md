# A busy shard's time in the kernel

Subject: A relay's speed

## Problem

Over half of a page's time on the shard was not the relay's logic, but sending, receiving, sleeps, copies and MACs. The aim was to halve that part.

Unless it says otherwise, a figure is from six cores of a shared Xeon virtual machine with Linux 7.3. They drive only 11 to 14 pages a second, so rounds were forced
with `REFRACT_ROUNDS=yes`, and bulk downloads stood in for a full shard. That machine drifts by a third, so settings took turns within one run wherever they could.

## Where the time goes

`./run bench relay --only pages --taps 2 --seed 4711 --rates 30 --profile` on a 32-core EPYC virtual machine with Linux 6.18, in plain builds, twice in turn. The figures are ms a page.
In all but the last run the shard began to ration, which makes a page dearer, so only that one carried the load. The floors are estimates for the faster Xeon.

| | 4ca8f827, first run | b1abebaf: AF_XDP and rounds | Floor |
|---|---|---|---|
| Pages a second | 20.3 | 24.6, 29.7 | |
| Sending | 5.1 | 3.2, 2.6 | 1.3, the loop below; 0.25 with a card that segments |
| The kernel's receiving: ports, TCP and UDP | 8.0 | 6.3, 4.9 | 2.9 with the reads of destinations, as HAProxy pays |
| Reads of destinations | 2.2 | 1.8, 1.3 | |
| Reads of the backplane | 1.7 | 1.1, 1.0 | 0.3, a guess |
| Other socket calls | 1.3 | 1.2, 1.0 | |
| Interrupts and sleeps | 3.3 | 2.7, 2.3 | 0.3, a spinning shard |
| Ciphers, MACs and sums | 2.9 | 3.1, 2.7 | 0.45, one fused pass with AVX-512 |
| Copies | 1.3 | 1.2, 1.0 | 0.7 |
| **All of these** | **25.8** | **20.6, 16.8** | |
| The relay's logic, the same in both | 15.2 | 13.8, 11.2 | |

Against the logic in the same run, that is 1.70 before and 1.49 and 1.50 after. Holding and polling came later. On the Xeon holding takes a further 18% off where it had not started before, and less where it had. **So the half is missed.**

## Sending

A loop that only sends the Emits of 55 pages a second to two gates, over a veth with offloads off. The figures are ms a page, in three runs.

| Way | |
|---|---|
| UDP segmentation, in software | 2.32, 2.77, 2.77 |
| A packet socket, as before, but with each frame in one piece | 1.72, 1.91, 2.14 |
| The same, past the queueing discipline | 1.55, 1.82, 1.84 |
| **AF_XDP in copy mode** (f1b1acac) | 1.29, 1.36, 1.50 |

[The earlier objections](backplane-io.md#how-datagrams-reach-the-kernel) to AF_XDP had these answers.

- **A queue for each shard.** Shards share a queue's memory where there are too few, and each has a ring of its own.
- **No queueing discipline.** Up to 2,048 frames wait in the shard while the port is full.
- **No capture sees the frames.** That is still so.

Three things were not foreseen. The kernel does not check such a frame against the MTU. A frame cannot be taken out of the ring, so one that meets a port that is down would leave whenever
the port came back; it is blanked. And by its source, `virtio_net` reads the frame in place even in copy mode, so memory is used again only after its completion.

The first version copied messages into frames, which took 0.125 to 0.147 ms of a bulk megabyte's 5, and so half of the gain. On a fixed grid of rounds a message's company is known when it is written,
so 58e5607b writes it into its frame. A light shard still joins at the last moment, with a copy.

Nearly half of what is left is to zero and fill a socket buffer that another core has just read. By the kernel's source, no way avoids that copy on a port with no checksum offload.

## Receiving the backplane

Of a page's 2,170 datagrams, 1,250 were bare ACKs, 250 had short data of 190 bytes on average, 140 had long data, and the rest were of handoffs.
One shard among the three gates of a route group, at 11 pages a second, has 8 from each in a millisecond, as in a fleet. Holding began at 24, and so never.

| ms a page, in turns of 0.15 s | The shard's receiving | Its sending | The whole shard | Taps |
|---|---|---|---|---|
| Nothing held | 4.23 | 1.76 | 24.2 | 20.0 |
| Bare ACKs, from 6 a millisecond | 3.23 | 1.94 | 22.4 | 20.6 |
| **And packets of up to about 500 bytes** | 2.53 | 1.97 | 21.3 | 20.4 |
| The same, from 3 | 2.50 | 1.91 | 21.2 | 20.8 |

The taps gain nothing, since a Collect costs them what eight ACKs do. Each pair of shard and tap that holds costs the backplane 13 Mbit/s of Collects or more.

## Rounds and polling

A round reads the backplane once with no `epoll`, sends once and sleeps once at most. The rig's ports are polled by a timer every 200 µs, and each of those interrupts took 6 µs.
With `SO_BUSY_POLL` the shard's read polls the port and sets the timer back, so it seldom fires. The rig is unchanged.

| Samples of the shard's core, in turns of 34 ms | Bulk, two runs | 100 KB connections, 27% busy |
|---|---|---|
| Rounds of 199 µs | 6,984; 7,541 | 2,694 |
| **And polling** (kept, with 191 µs) | 6,525; 7,230 | 2,373 |
| The same with 160 µs | 6,338; 7,326 | 2,378 |
| One poll a round in place of two, by three more calls, with 180 µs | 6,552; 7,038 | 2,441 |
| Rounds of 398 µs, no polling | 6,807; 7,063 | 2,688 |

Bulk's destinations did not send evenly across the turns, so only a quarter of its gain, the fall in interrupts, is surely polling's. With pages the two were within the noise: 21.3 ms without and 21.6 with.

`./run bench classifier --quick --budget --clients 8 --seconds 180 --seed 8841` ran once with `REFRACT_ROUNDS=yes` and once with `no`. It shows no difference, but could miss one of four points.
Its shards were light, and its profiles the lab's usual ones, which score high.

| Accuracy, percent | Rounds | None |
|---|---|---|
| The product, about 1,630 flows | 78.1 (76.0 to 80.0) | 79.9 (77.9 to 81.8) |
| The relay alone, about 1,130 | 66.7 (63.9 to 69.4) | 67.9 (65.1 to 70.6) |

## Beside HAProxy

The guided build of ec365330, with offloads off and seeds 11 to 13. Both aims are missed.

| | Ours | HAProxy | Ratio | Aim |
|---|---|---|---|---|
| Bulk, Gbit/s a core | 2.05, 1.71, 1.67 | 2.16, 2.35, 2.24 | 0.95, 0.73, 0.75 | 1 |
| New 100 KB connections a second and core | 1,077, 1,111, 1,132 | 846, 751, 759 | 1.27, 1.48, 1.49 | 2 |

In bulk, receiving and reading destinations are 40% of the shard, and about as much as HAProxy spends on them. The veth also runs some of the origin's sending on the measured core, which is about 7% of ours.
With new connections the rig kept the shard only 30% busy, so it did not work in rounds, and paid for every sleep.

## Tried, and not kept

| Idea | Result |
|---|---|
| Look at destinations every 4 ms, for fewer and larger reads | 22.3 ms a page against 21.3. A page has only 73 reads |
| Fewer ACKs to destinations | Not built. The port is polled each millisecond and joins segments, so there is already under one ACK for each poll and connection |
| A port's timer of 20 ms while the shard polls | 22.1 ms against 21.6 |
| Prefetch a frame's memory, its own or the next one's | The checksum lost as many samples as the prefetching gained |
| Take 16 frames' memory at once, not 4 | No change |

## Frames that the rig loses

A tap's XDP puts frames in a veth's ring of 256, with nothing to hold it back. The tracepoints `xdp:xdp_devmap_xmit` and `napi:napi_poll` caught three such losses, of 506 frames in all, with the rig overloaded.
In two, the wire's far end had not been polled for 3.4 and 9.1 ms, while frames came at their usual rate. In the third, 256 frames came in 0.67 ms, some twenty times that rate, and it had not been polled for 0.48 ms.
So it is mostly the far end's wait for a core, and otherwise a backlog that leaves at once. The packet socket lost as many here, 488 and 1,467, beside a build.
On 32 cores, where the far ends have cores of their own, it lost 41 and 143, and AF_XDP 86 and 0.

## Measuring busy time

On the EPYC, samples read the taps a third lower than `/proc/stat`. The samples were wrong: none can be taken inside an interrupt, and when that returns to a halted core, the sample finds it halted.
A core with nothing but 24,000 timer interrupts a second read 0.0% by samples, though those took 9 points more from a spinning thread. On Linux 7.3 `/proc/stat` missed them too. The benchmarks now take the higher of the two.
