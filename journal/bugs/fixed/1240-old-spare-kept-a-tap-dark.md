# Bug 1240: a spare relay of 0.5.0 kept an emptied tap dark

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** after the guide's upgrade by `relay swap`. A tap with no witness started empty, was not ready after 30 s, and dropped ordinary packets.

**Cause.** The fix of bug 1130. A shard of 0.5.0 sends zero where the digest of the relays now is, and the tap took that for another list.

**Fix.** Zero means that the shard sends no digest.

**Cost.** The guard of bug 1130 needs one upgraded relay. It misses a list whose digest is zero, which is as rare as two equal digests.

**Test.** `Readiness.AShardThatSendsNoDigestOfTheRelaysStillVouches`.
