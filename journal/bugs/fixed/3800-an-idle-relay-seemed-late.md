# Bug 3800: an idle relay seemed late

**Found** in the first runs on the surveyed sites. A shard that was 31% busy, on a quiet machine, reported that 1.1% of its work ran over 10 ms late. With the five decoys and libcurl it reported none.

**Cause.** `refract_relay_lateness_seconds` counted timers, not packets. A client acknowledges the decoy's flight some milliseconds before its offer. The replica takes that ACK only after the claim,
so a new voice's first timer lay in the past: by over 3 ms in half of the flows, and by 12 ms at the median of those. No packet depends on it. Admission has its own measure of lag, and was not misled.

**Fix.** The metric counts each burst of packets as it is built.

**Test.** `FirstFlight.OnlyPacketsCountAsLateAndNotAnAckFromBeforeTheOffer`, which counted 20 ms without the fix.
