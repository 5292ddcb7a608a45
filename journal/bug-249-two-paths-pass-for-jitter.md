# Bug 249: two paths to one decoy pass for jitter, and flows on the longer are answered too soon

**Open.** Found by an independent tester (a model) that tried to break the fix of bug 141.

**Showed** with two paths to one address, of which the longer was the commoner. 60 of 143 and 19 of 119 refracted flows on it were answered up to 12 ms sooner than any packet could be,
and none of 66 ordinary ones. With one path it was 0 of 112.

**Cause,** by reading. The short path's samples lie below the median, and widen the decoy's jitter. The least delay that is played falls with that, and the bound for a flow's own trips rises.

**Not tried yet.** One handshake cannot tell a longer path from jitter. The lead is to see the gap between two groups of samples, and keep a route for each.

**Test.** `FirstFlight.AFlowOnTheLongerOfTwoPathsIsNotPlayedByTheShorter`, a strict expected failure.
