# A second attempt to halve the relay's own time

Subject: A relay's speed

## Problem

After the [flatter flow](flat-flow.md) a page still cost about 10 ms of the relay's own code, against an estimated floor of 3 for logic. The aim was 0.45 of 9f973d2's time, and so 0.55 of f1aebd9's.
**It is missed: the guided build now takes 0.87 to 0.90 of f1aebd9's time**, which would be about 0.72 of 9f973d2's.

## Measuring

Two tapes of 2,000 flows at 60 pages a second, on the lab's five decoys: `bench-tape TAPE PROFILES --rate 60 --filling 4 --timed 4`. Seed 11 was tuned on, and seed 12 was first timed against the result at the end.
Variants shared each of four cores of a busy Xeon VM, and the figure is the thread's processor time in the timed part. One pair's ratio moves by up to 3% with the host's load, so a row below 1% is near the noise.
No change moved `--digest`. There are no hardware counters, so a cache miss is inferred from samples that pile up on one load. Nothing was timed on an EPYC, or in a full lab.

| Against f1aebd9, each pair side by side | Guided | Plain |
|---|---|---|
| Seed 12, three runs | 0.89, 0.86, 0.87 | 0.92, 0.88, 0.92 |
| Seed 11 | 0.90 | |

## Where the time goes

Shares are of the guided build after the changes. Instructions are callgrind's, in the plain build before them, without ciphers, copies, MACs and sums.

| Work | A page | Share of time | Instructions each, about | What it waits for |
|---|---|---|---|---|
| Copies, zeroing and checksums. A third of this stands for the kernel's read | 3.4 MB | 14% | | The stream's bytes, and the record's new block |
| AES-GCM | 1,340 records | 9% | | |
| MACs | 4,100 | 6% | | |
| A packet out: outbox, headers, port | 2,900 | 6% | 700 | Its own stores |
| A client's packet in TCP, with what that queues | 2,100 | 11% | 2,500 | |
| The server's calls, the player, the next deadline | 880 | 4% | 2,000 | |
| Filling a record | 860 | 5% | 2,500 | Streams, and other flows' ledgers |
| Reading a client's record | 460 | 5% | 3,000 | Other flows' ledgers |
| Fetching a flow ahead | 2,300 turns | 9% | 1,300 | Up to 100 lines |
| A handoff; a third is the draw | 12 | 13% | 300,000 | Cold code, and the profile |
| Streams' sockets | 190 | 3% | 2,500 | New blocks |

The rest is timers, dispatch and the tape itself. Seats, leases and shares did not show among the lines with 0.15% or more, but the tape has two taps, no rationing and no pool.

On this machine a miss to memory takes 130 ns, a line that is fetched among many 7 ns, and a copy from cold to cold memory 200 ns for a kilobyte. A page moves about 10 MB of bytes and 10 MB of flows' state,
so memory alone is near 2.5 ms. The floor of 3 ms assumed warm caches, which no shard with 2,000 flows has.

## Changes

| Change | Time, against the same without it | Kept |
|---|---|---|
| A shard's first 32 MB come from the reserve of huge pages too | 0.975 | Yes. The reserve is now 128 MB |
| A usual packet finds its flow in an array, and goes straight to the voice | 0.975 | Yes |
| No turn notes addresses: fetching follows the pointers in parts, and only to what the turn will need. With it, a compact tunnel, a lane that holds its ledger entry, and queues that grow fourfold | 0.98 | Yes |
| The checksum is taken during the copy, and the header is written from where it waits | 0.98 | Yes |
| A ledger's flows in a list, not a hash table; no fetch of a null | 0.99 | Yes. A search has at most 256 steps, as that for owed acks has |
| The timers' heap compares without branches | 0.99 | Yes |
| The next bytes of a burst are fetched during the MAC | 0.995 | Yes |
| Fetching once for each turn, not a part after each packet | 0.985 | Yes |
| No division in a timer, and fewer copies of a burst | 0.995 | Yes |
| Records packed in warm memory and encrypted into their block (bc05cbb5) | 1.00 | No |
| Records encrypted straight from the stream's blocks (6c3168a6) | 1.005 | No |
| A draw that reserves its steps, and looks all gaps up in a row | 0.998 | No |
| Fetching only into the second cache; other depths of the pipeline | 1.00 | No |
| No fetching at all | 1.10 | No |
| Training on a large tape with all five decoys | 1.01 | No |
| `-O3`; split functions; small cold code; less or more inlining; full LTO | 0.99 to 1.01 each | No |
| A second, context-sensitive profile | 0.99 | No: a third round of the build |
| The program's code in huge pages | 1.01 | No |

80,000 flows take 1% more memory than before (`bench-relay-room`).

Two designs were only bounded, by programs that send wrong bytes.

| If | Time |
|---|---|
| Records cost no memory at all, as if each packet were encrypted into its frame for free | 0.94 |
| A long record's block were freed once it is sent, and the record sealed again for a retransmission | 0.98 |

## Wrong guesses

- **That a saved copy saves its time.** The copy into a record is 5%, but that is the wait for memory. Without the copy the cipher waited as long.
- **That fetches should be spread over a turn.** In a loop of pure arithmetic that made them nearly free. In the relay it lost for the second time, probably because a turn's own bytes use the same few slots for lines in flight.
- **That code misses the caches.** Nothing that reorders, shrinks or remaps it gained.

## What is left

No straight-line copy of TCP's usual case was written. All of TCP, outbox and player is a fifth of the time, so halving it would give 0.90, for a second implementation.
With bytes, ciphers and MACs at 29% and fetching at 9%, 0.55 would need all the rest cut by more than half, and no line of that has 1%. A large gain needs fewer flows and records for a page.
