# Stock servers

Subject: Looking like the decoy

**Problem.** A tester (a model) ran nginx in a virtual machine with a virtio card, and the survey refused it in 10 of 10 tries on Linux 6.1, 6.12 and 6.18. The stack had only ever met veth and tun.

**What the guests showed.** A small server in each read `SO_MEMINFO` and `TCP_INFO` before each read. Memory for so many bytes of payload:

| Card | Linux | 30 | 517 | 1,448 | Two full segments, merged |
|---|---|---|---|---|---|
| virtio | 6.1, 6.12 | 1,280 | 1,792 | 2,816 | 4,352 |
| virtio | 6.18 | 960 | 1,792 | 2,496 | 4,032 |
| e1000 | all | 1,280; 960 on 6.18 | 2,176 | 2,176 | 4,096 |
| e1000e | all | the same | 2,304 | 2,304 | 4,608 |

The guess was that the learner knew too few models of a packet's memory. That was one of four causes:

1. Only e1000e's fitted any of its four.
2. All three cards merged the two segments of Chromium's hello, in 25 or 26 of 26 connections on 6.18. Linux measures the share of payload once, on that packet.
3. Linux 6.1 measures no share, and 6.1 and 6.12 grow the buffer by another formula.
4. A slow server answers one request while later ones wait unread. The stack took every segment with data as proof of a read, counted a miss, and bent its books wrongly.

With `libcurl`'s hello of 517 bytes none of this shows, and all nine guests were listed even before.

**Choice.** `Habits` has a kernel and a card, and the learner tries every pair, over 1,000, on 24 flows. It keeps the best only if that gains 5 points on all flows. No limit of the checks has moved.
The share of connections whose first windows are all predicted, of 29 in a survey as Chromium; under 50% refuses:

| | virtio: 6.1, 6.12, 6.18 | e1000 | e1000e |
|---|---|---|---|
| Before | 0, 0, 0 | refused | refused |
| With 1 to 3 | 76, 79, 41 | 76, 41, 48 | 90, 41, 55 |
| With 4, and short frames copied | 83, 79, 93 | 93, 100, 100 | 100, 100, 100 |

More models could fit a wrong server by chance. A test shifts these captures' windows by 1 and by 7, and all are refused. On 38 recordings of the lab's own sites the search chose no card, and the worst had 92%.
It runs only where the defaults miss 5%, and takes about 1.5 s; the longest was 15 s, for uploads on a busy machine.

**The kernels by themselves.** `tests/tcp/record_on_kernel.sh` plays the scripts in a guest whose clock counts instructions. Scripts of 91 in which every packet agrees:

| Debian's | As 6.18 | With its receive buffer | And its other habits |
|---|---|---|---|
| 6.1.197 | 18 | 76 | 82 |
| 6.12.124 | 77 | 88 | 91 |
| 6.18.15 | 89 | | |

The two on 6.18.15 are the answer to an ACK of unsent bytes, which the 6.18 of our own recordings gives. So such habits change within a series. Seven of the nine on 6.1 part in the middle of a download, and the two
that we read differ in how a burst is cut. To drop the 1 ms limit on waiting for an ACK, as we remembered 6.1, made it worse: it has that limit too. Its estimate of the round trip had likewise been brought up to date.

**Left.**

- Visits that send a few KB do not single out the true card: the fit was the guest's own for virtio on 6.1 and 6.18, and for e1000 on 6.12. The others predict the same windows for those visits, and a relay plays no others.
  But a kernel that shows no difference there is taken for 6.18 or 7.3, in its sending and its answers to probes too.
- In uploads of 300 KB to the guests, only 43 to 77% of windows are predicted, against 93% on veth, and two of nine are refused. The emulated server's late reads may be why; that was not traced.
- A capture beside a fast link shows that a card merges, and not for how long it waits. 50 µs is a guess. The relay always merges within that time, where a card does so only mostly.
- One in about 21 of virtio's buffers has another size, since it takes the rest of a page.
- No physical card was tried, and no kernel before 6.1 or between these.

## Pages through them

nginx in QEMU with a virtio card was surveyed as `libcurl`, and was then a station's only decoy, on split routes. One user fetched the blocked front page eight times beside the promise checker's streams. Each ran once, on two busy cores.

| Guest | Pages | Handoffs | Streams | Violations |
|---|---|---|---|---|
| 6.1, CUBIC | 8 of 8 | 329 | 487 | 0 |
| 6.18, CUBIC | 8 of 8 | 312 | 390 | 0 |
| 6.12, BBR behind `fq` | 8 of 8 | 324 | 485 | 0 |
| 6.18, BBR behind `fq` | 8 of 8 | 418 | 616 | 0 |

No classifier was run on these flows.
