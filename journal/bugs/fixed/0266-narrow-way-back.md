# Bug 266: a backplane that was too narrow only from tap to relay was not seen

**Found** by a reviewer (a model), by reading.

**Showed** in the data path's tests: a Measure of 1,972 bytes drew an answer of 56. So a relay that could get no copy of a full segment passed bug 200's trial, stayed the idlest, and drew the new users.

**Fix.** The answer keeps 1,536 bytes of the request and its padding, which is as long as anything that XDP sends. Relays of 0.3.0 take the longer answer, and taps of 0.3.0 give the short one.

**Cost.** 1.5 KB for each Measure: at most four a second for each shard, and two a second for each of its gates. A way back with an MTU from 1,612 to about 1,800 still passes, though a tag with a full segment needs more.

**Test.** `Path.TheAnswerToALongDatagramTriesTheWayBack`.
