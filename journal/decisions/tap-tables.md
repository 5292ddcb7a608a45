# The tap's tables, and one function for XDP and the simulator

Subject: Taps

## Problem

The forwarding decision must be one piece of code in the kernel and in the simulator. It must answer relays without the daemon, hold 1.2
million entries, and cost an untagged packet almost nothing.

## Kernel hash maps or our own arrays

BPF's hash and LRU maps were the obvious choice, and were not built. The simulator would have needed a second table with other
behaviour when full. The daemon would read them by system call, when it has some tens of milliseconds to find a dead relay's flows.

The tables are plain arrays instead, which the daemon maps. A bucket is one cache line of 28 marks. Only the data path writes, and
an expired entry is simply free, so there is no sweeper whose death or pause could matter. The price is 1.3 GB taken at the start.

## Copying a packet to a relay

XDP gives one verdict for a frame. A device map can broadcast it, and run a second program on one of the copies.

- The first version passed the receiver and the count to that program as frame metadata. The development kernel's verifier refuses
  `bpf_xdp_adjust_meta` to XDP programs, for a reason that was not found out, so the tap does not use metadata.
- The egress program now looks the flow up again, and numbers the copies itself. That is sound because a claim must quote the gate's count,
  which the relay can know only once every copy has left.
- Frames for one device leave in batches that share the first frame's egress program. So only the backplane has one, and untagged frames
  never meet it.

A silenced packet cannot become both a RST and a copy. New data within the claim's `keep_bytes` goes to the relay, and all else becomes
a RST, so a decoy that retransmits is always reset.

## An untagged packet's cost

With 1.2 million entries and 10 million flows, the program was about a fifth of the core's time at 64 bytes. The guess was the parser, or
the helper that copies the headers. Samples by instruction showed 86% of it on one load: the bucket, in a 5.7 MB index of small pages.

Rates on the shared development machine move by 40% from run to run, so these are the program's share of the core's samples.

| Attempt | Share | Kept |
|---|---|---|
| 1. One cache line a lookup (f9d6f5c) | 17.6 to 23.0%, mean 20.4 | Yes |
| 2. In front of it, a 64-bit Bloom summary of each bucket, 714 KB in all, meant to stay in the 2 MB L2 (eb8d83a) | 16.7 to 22.4%, mean 18.8 | No |
| 3. In front of it, a filter of the decoys that have ever had an entry (b5de6e4) | 4.2 to 4.4% for other servers' packets, and no change for a decoy's | Yes |
| 4. Both indexes in huge pages | 17.5 to 22.8%, mean 20.1, against 20.2 to 20.6 beside it | No |
| 5. Attempts 2 and 4 together (20577e4) | 12.5%, in the one sample that could be read | No |

Attempt 2 only moved the stall to the summary's load: on this virtual machine even 714 KB does not stay in the cache and the TLB. The gain
was within the noise, and each new entry had to read its whole bucket. What is left is one miss that the verdict depends on. BPF has no
prefetch, and XDP sees one frame at a time.

Attempt 4 came from a test in user space: a random load from 5.7 MB took 345 ns in small pages and 188 in huge ones, and from 714 KB 253
and 117. A BPF array of at most 32 KB that cannot be mapped comes from the kernel's huge-page mapping, so the index was cut into 180 such
arrays behind an array of maps. The gain did not show in XDP. With the summary it did, a little: on an idle AMD EPYC attempt 5 had 81, 86
and 88% of a bare redirect's rate, and the kept design 77 and 86%. But that summary only ever sets bits. One that follows a bucket's 28
marks would soon say yes to a third of all flows, and one that forgets expired entries can, by one mistake, hide an owned flow and let its
decoy be heard. A few percent at 64 bytes did not seem worth that.

So a link that carries nothing but decoys' flows misses the aim of 85%
of a bare redirect, and a real link, where most packets are for other servers, lies near it. The rates move by ten points from run to run.

## How long a closed entry stays

Ten seconds after the decoy's last packet looked generous, since each of its packets draws a RST. The promise checker lost every RST by
accident, and 1,520 retransmissions that came 12.8 s apart reached clients. The time is now three times the decoy's longest pause.

## Staying under the verifier's limit

With inquiries, the backplane's program loaded on Linux 7.3, in 9,000 verified instructions, but 6.1, 6.12 and 6.18 gave up at their million.
They track every value on the stack, so they walked `apply` and its two loops once for each mix of a notice's fields.
The counts for 6.1 and 6.12 are from Debian 12's kernels under QEMU.

| Attempt | 6.1 | 6.12 |
|---|---|---|
| The whole request as a global function | 240,000 | Refused |
| The search for a free entry as one | 723,000 | Refused |
| Both | 216,000 | 822,000 |
| **The notice in scratch memory, which is not tracked** (09f6a48) | 72,000 | 101,000 |

On 6.18 it takes 102,000. The largest program was then the client side's, at 184,000. Nothing older than 6.1 was tried.
Later fixes used up that room: [bug 350](../bugs/fixed/0350-verifier-refused-the-tap.md).
