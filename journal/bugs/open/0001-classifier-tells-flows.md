# Bug 1: a classifier tells refracted flows (open)

**Found** by the project's own classifier benchmark.

**Showed** in ordinary use. At full size the default persona of 0.6.0 [scores 73%](../../runs/classifier-at-full-size.md). Version 0.3.0 scored 74 to 76% where P5 allows 52%: 79% with the default persona, 87% with one decoy, and about 99% on 20 flows of one user.

**Cause.** A profile is a sample, so record lengths recur. Timing, the fixed order of a server's steps, timer frames and queueing on the user's link add to that. Flows that the real decoy answers score 59%. That is no floor: nearly all of it is our client's own tell.

**Not fixed.** Seven designs for single tells and a closed loop brought 97% down to 74%, and a late takeover made it worse ([tells](../../decisions/tells.md), [signal by source](../../decisions/signal-by-source.md), [closed loop](../../decisions/closed-loop.md)).
Replaying recordings seems unable to reach 52%. Never built: the real program as the client, and shaping each flow on a live fetch from the decoy.

**Test.** `test_no_model_scores_significantly_over_52_percent` in `tests/lab/test_recurring_visits.py` is a strict expected failure. It plays a stored profile of 16 visits, the fewest that may be listed, and takes 150 pairs of flows to that one decoy.
Six runs on crowded cores scored 96 to 99% on 66 to 78 flows. The interval began at 89% or more, where a pass needs 52. A pass would not show that P5 holds: only `./run bench classifier` can.

**The earlier test** used whatever the checkout had recorded. The small lab's profiles of 120 visits were thought to stage the cause: three captures, each split in three ways, scored 86 to 94% on 56 to 138 flows.
It would pass with about 65%, so it was made strict, and failed as expected eleven times. Then it passed four times in a row with one fresh checkout's profiles, at 47 to 53% on 68 test flows, while the planted flaws were still found.
So the small score depends on the recording, and that test was not strict. The high scores may have come from profiles that were recorded under another load, which was not traced.
