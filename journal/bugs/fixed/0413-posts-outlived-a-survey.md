# Bug 413: a survey kept a profile with POSTs

**Found** by an independent tester (a model) that followed the upgrade's steps.

**Showed** after a survey by 0.3.0 with Chromium. `decoy survey NAME` said "unchanged", and a new user's plain visits sent the site 7 to 9 POSTs in 8 s.

**Cause.** The fix of [bug 137](0137-survey-posts.md) left old profiles to be learned again, but a survey did that only if the site had changed, or after 30 days.

**Fix.** A survey, daily or by name, learns a site again if its listed profile holds any request but GET. No new one does, so that happens once.

**What lost.** A version in the site's record: it changes a stored format, and would relearn sound profiles too.

**Cost.** A survey reads each site's profile.

**Test.** `tests/lab/survey/`: `test_a_profile_with_another_method_is_learned_anew`.
