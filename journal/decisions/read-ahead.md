# How far a relay reads ahead

Subject: The client and the tunnel

**Problem.** On a link of 3 Mbit/s, the answer to a seek in a video waited 24 to 31 s behind 7 MB: 4 in the tunnel, and 3 in the relay's socket. Directly it takes 0.4 s.
But the client orders room only for what the relay has read, so a small buffer slows pages and downloads.

| Lab, one run each, 15 s into a download | Wait | Stale bytes |
|---|---|---|
| Start at 4 MiB, then 2 s of the best recent rate; `TCP_WINDOW_CLAMP` once that is less | 19.6 s | 5.4 MB |
| The clamp from the start | 23.0 s | 6.4 MB |
| Start at 2 MiB | 11.1 s | 3.6 MB |
| That, with `SO_RCVBUF` in place of the clamp (kept) | 3.6 s | 1.1 MB |

**The 3.6 s was a lucky run.** Seven more gave 3.9, 4.0, and 9.4 to 12.4 s. The cause was not traced; the kernel may have filled its buffer before the limit is set.

**Wrong guess:** that the clamp bounds the socket's queue. It bounds only the window, and 2.7 MB stayed queued behind one of 190 KB. `SO_RCVBUF` ends the kernel's tuning for good, so only streams under 8 Mbit/s get it.
With 4 MiB in sight the client also started so many visits that only 160 KB a second of the stream got through.

The limit follows the best rate of half a second, not the mean, which falls with the limit itself. In the model, 400 pages were no slower, at p99 too, and a download went from 75% of the direct rate to 73%.

**The miss.** Twice the direct wait would leave 260 KB in all. A visit brings 700 KB, a second after it is ordered.

**Not built.** The client's meter takes a slow link for 60 Mbit/s at first. Told about the true rate of 4 Mbit/s, the model's pages took 5% longer for 6 to 7% less wire and 28% more flows. Bugs 68, 152 and 301 are unchanged.

## The second design: start narrow, and never pause

That design [cut slow users' downloads](../bugs/fixed/3106-slow-downloads-were-cut.md). Its wrong rule was to read at full speed first and to shrink afterwards.
The first burst taught both kernels a high rate, and each shrinking then stopped the reading until the excess had drained.

| Five downloads on 3 Mbit/s with 2% loss; two runs each, with buffers read in one | In the relay's kernel | The server's send buffer | Given up by nginx |
|---|---|---|---|
| Shrink afterwards | 0.8 to 8.2 MB, behind a limit of 0.26 | 2.4 to 4.2 MB | 5 of 5 |
| Both rules below | 0.16 MB | 0.3 to 1.1 MB | 0 of 5 |

1. **The window starts at 128 KB, and only grows.** It is handed back to the kernel's tuning (`SO_BUF_LOCK`) once the user keeps up with the destination at a rate that needs half of it. So the wrong guess above had a second half: `SO_RCVBUF` need not end the tuning for good.
   A destination 280 ms away then filled a link of 20 Mbit/s as a near one did: 18.9 against 18.8 Mbit/s.
2. **A stream may always replace what it has sent, up to 25 KB a second,** while the tunnel is within its budget. Without this, a limit that falls from 2 MB to 512 KB stops a stream of 35 KB a second for 43 s, and a share that falls as others start does so for longer.

In 180 s the five got 48 and 38 MB before, and 29 and 41 after; the links ran late by up to 65 ms in the run of 29. The two rules were not run apart on the real programs. Each has a test that fails without it.

| What lost, on paper | Why |
|---|---|
| Only never to pause | A send buffer of 4 MB needs 23 KB a second, which ten downloads on that link do not get |
| To pace the first reads | A page's large answer would be known a second later |
| To size the window wholly by the rate | `SO_RCVBUF` stops at `rmem_max`, which is 208 KB on Debian 12 |
| To narrow a wide window again | That is the pause |

**Cost.** Until the first half second of a stream has been measured, a destination sends 128 to 160 KB a round trip. On a link of 50 Mbit/s, with old and new run side by side three times on a busy machine:

| The server's round trip | 1.5 MB, median of nine: old; new | A long download, Mbit/s: old; new |
|---|---|---|
| 15 ms | 1.11 to 1.15 s; 1.07 to 1.19 | 43 to 46; 44 to 46 |
| 100 ms | 1.78 to 1.85 s; **2.02 to 2.16** | 44 to 47; 45 to 46 |
| 280 ms | 3.59 to 4.21 s; 3.71 to 4.65 | 44 to 46; 47 |

**A worse result, not traced.** On surveyed sites the five downloads got 23.5 MB in 180 s, beside 28.6 MB for the old programs, whose server had given up all five. Another run got 21.5 MB. The new programs had other changes too.
The first suspect is the second rule: at 25 KB a second a stream keeps its first 2 MB in sight, and a large backlog makes the client start too many visits, as it did above.
That was [later confirmed, and mended in the client](crowded-flows.md).

A stream that was once fast and far keeps its large buffers, so a seek after the link has slowed waits behind them.

**Tests.** `StuckStreams.TheRelayReadsAheadOnlyAsFarAsTheLinkIsFast`, `.SlowDownloadsAreReadWithoutAPause`, `Download.*` and `TcpSocketTest.ItsWindowStaysNarrow*`.
