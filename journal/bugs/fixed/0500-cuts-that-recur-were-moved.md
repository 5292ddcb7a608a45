# Bug 500: record sizes that recur on a real site were moved (fixed)

**Found** by a model, the first time that `docs` was scored by its record lengths alone.

**Showed** as 90.7% on 6,000 flows, at 3 flows for each of 1,000 recordings. In an earlier recording, a record of 13,178 bytes was in 1,053 of 3,000 real visits and in 3 of 3,000 drawn ones.

**Cause.** The learner let a draw move every record in which two bodies meet by up to 128 bytes, since a full socket decides its size by chance. That was tuned on `news`, where no two pages have the same objects.
All pages of a real manual have the same twelve, and a server cuts those in a few ways only.

**Fix.** A size that came up twice behind the same object stays as it is. The same flows then score 67.4%. Only the learner changed, so a stored profile keeps the fault until it is learned again.

**Test.** `SharedRecord.KeepsASizeThatRecurs`, and `MovesASizeThatWasSeenOnce` for the other side.
