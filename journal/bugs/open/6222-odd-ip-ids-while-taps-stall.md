# Bug 6222: while taps stall, a rare flow shows an IP ID that no loss explains

**Found by** the developer (a model) who gave the simulator stalls: `refract-sim --faults none --tap-stalls 40 0.3 --runs 20`.

**How it showed.** One refracted flow and one plain flow in those 20 runs. With relays' stalls and a backplane of 8 ms too, it was 7 and 5 flows beside 25,088 handoffs. With no stalls of taps, 60 runs had none.

**Cause.** Not traced. It may be the judge's, which was written before a packet could wait at a tap.

**Test.** None, since the cause is not known well enough to stage it.
