# Bug 2300: a succession left a mark in two flows' headers (open)

**Found by** the promise check, on seed 419263.

**How it showed.** As one `old_epoch` in `overlapping` 419263, and one flow with a break in its headers in `crashes` 419264. In the first, the owner was paused for 1 s and woke 3 ms after the successor's claim. A packet 0.5 s later skipped an IP ID. The flow ended normally.

**Cause.** Not traced. The first resembles bug 1429, and its trail shows no packet of the deposed relay itself. The second was not read.

**Fix.** None has been tried.

**Test.** None. `./run bench promises --again` has the seeds.
