# The relay's own time

Subject: A relay's speed

## Problem

On a tape of a shard's inputs at 8,000 flows, a page cost 12 to 15 ms with no kernel at all, where the aim for everything is 8.3. In the lab the
relay's own code was 37% of the shard's time, and the kernel the rest. No function had more than 2%, apart from copies and AES.

The machine was shared, and one binary gave from 8.9 to 12.9 ms within minutes. So most pairs below took turns on one core, and the figure
is the user time of a whole replay. That resolves about 3%. Each row is against the last that was kept.

## Designs

| Design | Commit | Before; after | Kept |
|---|---|---|---|
| mimalloc | 974b87e | 15.0; 11.5 ms a page, one after the other | Yes |
| &emsp;on huge pages | 974b87e | 9.2; 8.1 s, and 9.8; 8.8 s, measured last | Yes |
| &emsp;jemalloc on huge pages; glibc on huge pages | | 15.0; 11.9 ms, and 13.1; 12.9 ms | No |
| **Fewer visits.** Bare ACKs wait, and a flow builds up to 15 ms of packets into a timetable | b9ceebf | 9.3; 8.8 ms, with 55% fewer timers. With 4 ms it was 10.8 | No |
| **Less work.** Whole words in headers and checksums, reads straight into a stream's blocks, no turn for a tunnel with no news | dcb023e | 9.0; 9.5 s: no gain that showed | Yes, for the copy and the turns that it saves |
| **Memory at once.** A flow notes its footprint, which is fetched while the flow before it runs | 7dea64e | 8.35; 8.0 s | Yes |
| &emsp;with the ACKs' inbox, a timer wheel and a pool of blocks | 9d403ab | 8.0; 7.4 s | Yes |
| &emsp;with the flows of a page of ACKs fetched together | 0cb1315 | 9.4; 9.2 s | Yes |
| ThinLTO | | 9.0; 8.8 s, and later 7.0; 6.8 s | No: 1% of a shard, for slower links |
| &emsp;with a profile from the tape | | 9.0; 8.2 s | No: the build would need a recorded profile |
| &emsp;ThinLTO again, with `-O2` and with `-O3`, sharing each of three cores with the plain build | | 5.62; 5.49 and 5.45 s | No: still 1% of a shard |
| Huge pages from the first byte | | In the lab, own code against the kernel's packet work: 0.92; 0.93 | No |
| **Rounds.** A busy shard sends every 200 µs | 0cb1315 | In the lab, switched every 0.5 s: 5,210; 4,820 µs a megabyte. 100 µs gave 5,040 and 350 gave 4,970 | Yes, from 70% busy. With the switch dead the same method spread by 5% |

Together, side by side on four cores, b5570c0 gave 11.9 to 15.8 ms a page and 7778d8c gave 8.8 to 11.4, though its clients then kept 10,400 flows
open and not 7,700. That is about 1.4 times.

The timetable lost because it filled records up to 15 ms early, and had to stamp late packets again, for a gain that the noise nearly hid. Its inbox was
worth 2% alone, and came back once a footprint made each visit dearer.

## Wrong guesses

- **That the core only waits for memory.** With 140 flows, where nearly all fits the cache, a page still cost 7 to 8.7 ms. It takes about 26 million
  instructions besides those for its bytes, spread over TCP, the tunnel, the MACs and the drawing of visits. One small struct for a flow would have meant
  writing TCP again, and could have saved a third at most. It was not built.
- **That fetching ahead is free.** The prefetch instructions are now 7% of the profile, since a core has only so many lines in flight.
- **That huge pages are free.** In this virtual machine the first touch of one took up to 6 ms, 56 times in 8 s of growth. So a thread's first 128 MB
  stay in small pages, and freed memory is kept for a minute.
- **That a lab with no loss loses no pings.** Under a crowd two in a thousand went missing, which was enough to have every datagram sent twice, and
  none joined, for half of the time. It showed as frames of only 1,500 bytes, and as replays at the taps. 7778d8c never doubles on a busy shard.

## What is left

Records are still copied from their stream's blocks, since the tunnel must be able to send those bytes again on another flow. The rest of a shard's time is
the kernel's: about a third of the whole goes into allocating, zeroing and filling a socket buffer for each frame. A transmit ring would not help on a veth,
which copies its pages anyway (read in Linux, not measured).
