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

**Test.** `StuckStreams.TheRelayReadsAheadOnlyAsFarAsTheLinkIsFast`.
