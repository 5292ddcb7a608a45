# Bug 2300: a succession left a mark in two flows' headers (open)

**Found by** the promise check, on seed 419263.

**How it showed.** As one `old_epoch` in `overlapping` 419263, and one flow with a break in its headers in `crashes` 419264. In the first, the owner was paused for 1 s and woke 3 ms after the successor's claim. A packet 0.5 s later skipped an IP ID. The flow ended normally.

**Cause.** Not traced. The first resembles bug 1429, and its trail shows no packet of the deposed relay itself. The second was not read.

**A second look** did not reproduce it. In two labs that only paused relays, for about 1 s each, 1,060 flows were taken from a paused relay, and none skipped an IP ID afterwards. One lab also moved routes. The other woke the relay as a gate offered its flows. Both had three cores, and every Emit was captured. No capture of the first case was kept.

By reading, the first case is the race of bug 1429, and no packet of the deposed relay passed:

- Such a packet has an IP ID that the successor uses too, so the count would repeat or go back. It only skipped.
- The pause's end is noted after the signal has been sent, so the relay may have been awake at the claim.
- That race shows on the successor's first packet, which can come 0.5 s later if the visit pauses.

A loss that the successor plays on purpose would look the same, since the judge excuses a skip only by a cut. Neither lab played one. To tell the two apart, the check must keep each Emit's sender, epoch and IP ID.

**Fix.** None has been tried.

**Test.** None. `./run bench promises --again` has the seeds.
