# Bug 1524: a seek in a video, or a change of decoy, can take over 10 s (open)

**Found** in the project's own measurements, and once listed as K38.

**How it shows.** At 3 Mbit/s a seek waits up to 12 s behind what the relay has [read ahead](read-ahead.md). A [throttled decoy](decoy-rates.md) is not avoided if the only other is slow. When all decoys in use leave the taps, a page can wait over 10 s.

**Lead, untried.** The relay's socket may fill before its limit is set. It has no test yet.
