# What a page costs the taps

## Problem

With 2 taps at 26 pages a second, 9f973d2 spends 15.1 ms of the taps on a page, beside 22.6 of the shard, on a shared Xeon virtual machine. The aim was 0.65 of that sum.
**It is missed.** The two changes below save 0.5 to 0.8 ms by arithmetic from their own figures. No run of whole pages has confirmed that.

## The roofline

A page is 4.2 MB in 3,400 Emits, and 2,400 packets from the client in about 1,200 datagrams.

| ms a page | Measured | Floor | The floor is |
|---|---|---|---|
| Programs | 5.3 | 1.8 | MACs at their best rate in XDP (99 ns each, and 0.13 ns a byte) are 1.0. One read and one write of every byte, at an assumed 10 GB/s, are 0.8 |
| The veth's copy before XDP | 4.6 | 0 | A card makes none |
| Polling and redirecting | 1.8 | 0.6 | A guess of 100 ns a packet |
| Forking | 1.5 | 0 | One Emit a datagram, which costs the shard [about 4 ms](backplane-io.md#joining) |
| Wake-ups | 1.0 | 0 | A port that is always busy |
| Daemon | 0.9 | 0.4 | What is left without the scan below |
| **Sum** | **15.1** | **2.8** | On veths, 7.4 |

A profile of bulk downloads, just before e24066d, had the digest as the largest single function of a tap's threads. In percent of four cores: the digest 1.3, the rest of checking a message 0.7,
judging an Emit 0.6, all copies 1.7, and the kernel's page allocator 1.2.

## The digest

The compiler loaded every word of body and key twice. The figures are ns for the whole MAC of 1,500 bytes in the kernel, by `BPF_PROG_TEST_RUN`: medians of 301 turns, three times.

| Design | Instructions and loads for 8 bytes | ns |
|---|---|---|
| As it was | 16, 8 | 601, 595, 597 |
| **Each word loaded once** (d7db801) | 16, 4 | 508, 505, 516 |
| And sums in place, by inline assembly | 12, 4 | 505, 510, 518 |

That is about 0.3 ms a page. The wrong guess was that the count of instructions matters: copies between registers cost nothing.

## The scan of peers

At every tick the daemon read all 4,096 places for peers, to find those that had been unlisted. 2489886 reads them only when the lists have changed. An earlier trial that skipped 31 scans
in 32 saved 0.16% of a core for each of 24 taps, and with 2 taps the scan took 0.3 to 0.6% of a core each, or up to 0.5 ms a page. The change itself was not timed.

## Not built

- **Emits by AF_XDP or UDP segmentation.** In that profile, sending was a fifth of the shard's busy time, and nearly half of it went on allocating a socket buffer. AF_XDP needs one too where it copies,
  and passes by the port's queueing discipline, so that control messages could not go first there.
- **A fixed cadence.** It moves packets, and the classifier has not compared a busy shard with and without it.

A rough trial of both lost up to 3,900 frames on the taps' wires at 26 pages a second, against 27. **That is not traced.** The counter is of frames that a tap's XDP could not put in a veth's ring of 256.
In one run of that trial on four shared cores, with 9 pages a second offered and seven settings in turn, the tracepoint `xdp:xdp_devmap_xmit` showed no drop in 672,000 frames. At the full rate, the time that the 256 frames
before a drop took would tell a burst from a far end that stalled.

One run of a shard among three gates shared its cores with other work and carried 1 page a second of 4, so it gave no figure.
