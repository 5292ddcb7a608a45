# Bug 1921: successors' resets did not reach a client (open)

**Found by** the promise check, as five `died_without_cause` in `overlapping` 736402, shortly after f3b25a7a.

**How it showed.** The flows joined one client to one decoy. Their routes moved twice, one tap was then cut off for 9 s, and their owner was wiped meanwhile.
In the three that were read, the successor sent the gate a reset at once, and another for the client's next try, after the cut had ended. Neither reached the censor. After two more moves, a try drew a reset, 13 to 16 s after the first.

**Cause.** Not traced. In the flow that was read whole, the old owner's answers had been missing too, but for one. So the way from the gate may have been losing packets; the gate's own drops were not looked at.

**Test.** None. `./run bench promises --again` has the seed.
