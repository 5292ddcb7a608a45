# Bug 600: a relay's answer to ICMP had a fresh timestamp, and Linux's has not

**Found** by the model that built [BBR](../../decisions/bbr.md), when it made the comparison with Linux cover timestamps. Until then only their echoes were compared.

**Showed** in the scripts with an ICMP "too big". Linux's repeated segments bore timestamps 6 to 11 ms older than ours. A censor who forged such a message could have told a relay by that.

**Cause.** Linux does not read its clock for ICMP, so the socket goes by the time of its last packet. Behind `fq` the first bursts also leave at once, since they seem overdue.

**Fix.** The sender does the same, and a late packet's timestamp is moved by its lateness where it was raised to the present.

**Test.** `Linux.Recorded/smaller_mtu`, `smaller_mtu_ipv6` and `tiny_mtu`, each of which failed without the fix.

**The first fix was wrong.** A burst's segments share one header, and each added the lateness to it again. After a pause of 364 ms one flow's clock ran over a second ahead, and any lateness left a smaller mark.
A pinned seed of the simulator showed it. Each segment now starts from the burst's own timestamp: `ConnectionTest.CountsItsLatenessOnceInEachSegmentOfABurst`.
