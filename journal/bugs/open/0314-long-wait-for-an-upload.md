# Bug 314: a program waits for over a minute while its upload moves (open)

**Found by** the promise check, on seed 183471. It was first taken for a flaw of the check ([bug 275](../fixed/0275-a-slow-upload-passed-for-a-hang.md)). A reviewer (a model) saw that it breaks a promise.

**How it shows.** A program has half-closed and has its whole answer, and its upload moves at 0.2 to 3 KB a second. It gets no byte, no end and no error for over 60 s. No byte is lost.

**Cause.** The fix of [bug 12](../fixed/0012-cut-upload-without-error.md) holds the end back until the upload has been delivered, and the proxy accepts more than such a user can send in a minute.

**Why it is open.** To show the end sooner brings back bug 12, which is worse, and a reset cuts a sound stream. The third way, to accept fewer bytes, was tried and fails.

**The limit.** A program's writes return once its own kernel has the bytes. The proxy can shrink that buffer only through the MSS that it offers. On Linux 7.3 with default settings, a program could write this much to a listener that read nothing:

| The listener | Bytes |
|---|---|
| As it is | 4,265,984 |
| With the least receive buffer | 1,718,784 |
| ... and an MSS of 1,460; 536; 88 | 36,864; 35,108; 40,660 |

So under about 600 bytes a second no proxy can keep the wait below a minute. Of the 20 cases of seed 371724, 10 moved at 169 to 332 bytes a second, and six of those had under 35 KB in all, which no back-pressure reaches.

**The attempt.** The listener had the least receive buffer and an MSS of 1,460. A stream could hold what its relay had acknowledged in the last 10 to 20 s, and at least 4 KiB.
Each build ran once, on two cores: `--part loss-2 --seed 371730 --clients 1 --narrow 6 --seconds 120`, and three uploads of each size by each of two ordinary users.

| | Unchanged | With back-pressure |
|---|---|---|
| `long_wait` | 4, of 137 to 198 s | 4, of 60 to 102 s |
| Their uploads | 26 to 126 KB, at 83 to 89 bytes a second | 14 to 23 KB, at 190 to 280 |
| `silent_cut`; `lost` | 0; 3 | 1; 4 |
| An ordinary upload of 100 KB | 0.3 to 0.9 s | 1.5 to 3.6 s |
| ... of 2 MB | 1.5 to 2.7 s | 4.4 to 8.1 s |

The waits are of different streams at different rates, so their lengths do not compare. The `silent_cut` was not traced. Ordinary uploads probably suffer because the planner chooses visits by the bytes that wait in the tunnel.
Back-pressure also weakens bug 12's fix: a program that is still blocked in writing has not half-closed, so it is shown the destination's FIN at once. The attempt was dropped.

**A second attempt: serve the waiters first.** While a stream had both its ends and only bytes left to send, long streams went ahead of all short ones. The same part and seed, once each on three cores, with held streams in place of bug 7's resets:

| | Unchanged | Waiters first |
|---|---|---|
| `long_wait`; `silent_cut`; `lost` | 4; 2; 0 | 4; 3; 0 |
| The slow uploads | 27 to 126 KB | 2 to 126 KB |

The room is the same whoever gets it, so others waited instead. Of the unchanged build's cases, all four uploads were one user's, who had been told `little room`. Both `silent_cut` were destinations behind downloads of 0.6 and 1.2 MB at about 5 KB a second.

**No fix exists.** A program that has half-closed and read its whole answer can be given only an end, a reset or nothing. If its bytes need over a minute, an end may prove false and a reset loses them. Only the wait is true, and the kernel lets it write 35 KB whatever the proxy does.

**A second opinion** (another model's, by reading). That holds for programs, and for destinations below about 600 bytes a second. It does not cover the two destinations at 5 KB a second. Their 0.6 and 1.2 MB waited in the buffers
of the relay's tunnel and kernel. A relay that took only what its client had lately read would leave a destination little more than the 35 KB above, which is 7 s.

**A third attempt: back-pressure at the relay** (263bdc6). A tunnel could hold a fixed base, and what its client had acknowledged in about the last 20 s. The base is needed because a destination sends its whole answer before the tunnel's rate is known.
The pages model ran 30 users of 6 pages, on mixed routes and seed 4417.

| Base | Median load | Geometric mean |
|---|---|---|
| No limit | 3.39 s | 3.41 s |
| 256 KB | 3.44 s | 3.57 s |
| 128 KB | 3.51 s | 3.65 s |

Every page pays, since the client orders room by the bytes that the relay holds. The gain was calculated, not run: the relay's socket starts with a window of 128 KB, so even the small base leaves 290 KB waiting, or 58 s at 5 KB a second.
Slower users would keep the bug. The attempt was dropped.

**Tests.** `*.NobodyWaitsAMinuteForTheEnd*` is expected to fail. The promise check reports `long_wait`.
