# Bug 1404: a rough path is played too evenly (open)

**Found** by the probe benchmark; once listed as K10.

**Shows** on a rough path to the decoy. After the fix of [bug 22](../fixed/0022-too-little-reordering.md), 48% of refracted flows showed reordering, and 54% of ordinary ones. Losses that come in bursts are played singly.

**Cause.** A gate tells two shares and a hold, and the relay draws for each packet alone. The rest of the gap in reordering was not traced.

**Fix, for the bursts.** The gate counts the segments of each lost hole, up to eight, and a WatchReply tells the share that followed another. A relay loses the packet directly behind a lost one at that rate. The probe benchmark was not run again.

**Left.** The gap in reordering. It needs no new field that is known.

**Tests.** `Holes.TellHowManyLostSegmentsFollowAnother` and `PlayedPath.LosesInBurstsIfThePathDoes`. The rest has none, since its cause is unknown.
