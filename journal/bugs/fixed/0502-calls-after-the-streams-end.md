# Bug 502: drawn visits made a call after their stream had ended (fixed)

**Found** by a model, in the classifier's strongest features.

**Showed** in 106 of 3,000 visits drawn from 1,000 recordings of `feed`, and in 2 of 4,309 real ones.

**Cause.** A client passes over such a seed, unless the recording itself ended so. It judged that by each side's sum of pauses. But the server's begin only after its first event, up to 2 s into the stream.
So every recording whose last call came that near the end was excused.

**Fix.** A recording is excused only if its call came later even when the first scene took its longest. Now 0 of 3,000. A first try excused none, which would have hidden such calls on a site whose visitors do make them.
Only the choice of seed changed, so relays draw as before.

**Test.** `Draw.AStreamsSlowStartExcusesNoCallAfterItsEnd`, and `ACallThatFollowedItsStreamsEndInTheRecordingStillDoes` for the other side.
