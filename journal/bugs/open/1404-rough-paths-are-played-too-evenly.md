# Bug 1404: a rough path is played too evenly (open)

**Found** by the probe benchmark; once listed as K10.

**Shows** on a rough path to the decoy. After the fix of [bug 22](../fixed/0022-too-little-reordering.md), 48% of refracted flows showed reordering, and 54% of ordinary ones. Losses that come in bursts are played singly.

**Cause.** A gate tells two shares and a hold, and the relay draws for each packet alone. The rest of the gap in reordering was not traced.

**Lead,** not tried. The gate could count the lengths of holes. A WatchReply has seven spare bits for their mean.

**Test.** `Roughness.LosesInPairsIfThePathDoes`, expected to fail. A fix must set its new field there.
