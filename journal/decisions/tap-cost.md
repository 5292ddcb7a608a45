# What a page costs the taps

Subject: Taps

## Problem

With 2 taps at 26 pages a second, 9f973d2 spends 15.1 ms of the taps on a page, beside 22.6 of the shard, on a shared Xeon virtual machine. The aim was 0.65 of that sum.
**It is missed.** The digest and the scan of peers save 0.5 to 0.8 ms by arithmetic from their own figures, and the archive a tenth of the taps' time in bulk.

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

## The archive

An Emit is copied to a ring of hundreds of megabytes, so every line of it comes from memory, and the next Emit's stores waited behind those. XDP has no prefetch.
The figures are samples of the taps' programs in bulk downloads, with settings in turns of 34 ms. The first run computed a digest in the frame and ignored its value.

| Design | Programs | All of the taps' threads |
|---|---|---|
| No fetching | 1,409 | 4,841 |
| A load from the next place for each block of the digest | 1,323 | 4,929 |
| All 24 loads before the digest | 1,345 | 5,028 |
| 24 stores before the digest | 1,271 | 4,931 |
| No archive, as a bound | 1,059 | 4,547 |
| Second run, on a quiet machine: as it was | 3,619 | 10,349 |
| **Stores, into a place that the processor has reserved** | 2,704 | 9,346 |

A load that misses stops the processor soon, and a store does not.

## A cheaper MAC, not kept

NH can run once in place of twice, over the words and their parity, with a plain and a weighted sum of the products. That takes 9 instructions and 2 loads for 8 bytes, and gives up 7 of 64 bits.

| Samples, in two runs | Digest | Programs |
|---|---|---|
| **As it is** | 421, 355 | 1,479, 1,307 |
| One pass, in assembly | 288, 227 | 1,412, 1,184 |
| And over the frame itself, with no copy | 267, 257 | 1,361, 1,253 |
| And SipHash over three words, not seven | 312, 265 | 1,348, 1,236 |

All three together are 2% of the taps, since the archive's lines then arrive too late. In C++ the one pass was slower than the two: the compiler cleared half a register with four shifts.

## What is left

The programs are now under a third of the taps' time. The veth's copy, its polling and forking are half, and most of that is a fresh, zeroed page for each frame that XDP redirects.
On an EPYC with four cores for two taps, at 30 pages a second, 16 of 34 ms a page went on waking those cores. That is a cost for each second, not for each page, and the rig's polling threads set it.
[shard-io.md](shard-io.md) has the holding of short packets, and the frames that the rig's wires lose.
