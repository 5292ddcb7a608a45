# Bug 1524: a seek in a video, or a change of decoy, can take over 10 s (open)

**Found** in the project's own measurements, and once listed as K38.

**How it shows.** At 3 Mbit/s a seek waits up to 12 s behind what the relay has [read ahead](../../decisions/read-ahead.md). A [throttled decoy](../../decisions/decoy-rates.md) is not avoided if the only other is slow. When all decoys in use leave the taps, a page can wait over 10 s.

**Cause of the seek's wait, by reading.** Until a stream's rate is known the relay reads 2 MB ahead, and leaves its socket's buffer to the kernel, which was seen to hold 2.7 MB. That is 12.5 s at 3 Mbit/s.

**Eased.** The socket's buffer now [starts narrow](../../decisions/read-ahead.md#the-second-design-start-narrow-and-never-pause), so it holds 0.16 MB, and a near server's own buffer at most 1.1 MB in place of 4. The first 2 MB are still read ahead. A seek was not timed again on the real programs.

**Test.** `Download.ASeekEarlyInAVideo*` takes 6.1 s, with a model of the narrow buffer. That it takes under 5 s is its expected failure. A change of decoy has none.
