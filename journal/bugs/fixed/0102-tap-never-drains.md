# Bug 102: a tap's drain never ended while other taps worked

**Found** by two independent testers (models), of the operator's tools and of the core.

**Showed** as `still has 17 flows`, all of them another tap's. Meanwhile the users behind the draining tap got no new flow, and lost their streams
after 45 s.

**Cause.** The drain waited for the tap's entries, and a tap has one for every flow of its route group. The guide routed traffic off only afterwards.

**Fix.** A tap that starts no handoffs counts the open flows that it is the gate of, at each scrape, and the drain waits for those. The census was no
use: it is up to 10 s old, so it can say 0 after a flow has begun. The guide now routes traffic off first. A user whose routes all still cross a
draining tap gets no flow, which is what a drain is. Cost: one walk of the flow table for each scrape of a draining, observing or stopped tap.

**Test.** `tests/lab/test_operations.py`: `test_a_taps_drain_ends_while_the_other_works_and_harms_nothing`.
