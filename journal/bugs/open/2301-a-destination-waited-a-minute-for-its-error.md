# Bug 2301: an end waited over a minute for its error (open)

**Found by** the promise check, on seed 419263.

**How it showed.** As one `silent_cut` in `egress` 419290. The program had its whole answer, and the destination none of the upload. Both got an error in the end.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** None. `./run bench promises --again` has the seed.
