# Bug 143: relearning into the listed file locked out users who were away

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as `earlier_profiles` naming the file that now held the new profile.

**Cause.** Earlier profiles were kept by path.

**Fix.** Every listed profile is copied to `profiles/HASH.profile` when it is first sent, and earlier ones are listed by that name. Refusing `profile
learn --out` on a listed file was the first idea, but `cp` and `profile probe` do the same. Cost: a second copy, in the operator's folder, of each
profile that was listed by hand.

**Test.** `tests/operator/test_refractctl.py`: `test_a_relay_still_reads_a_profile_that_was_replaced`.
