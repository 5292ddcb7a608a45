# Bug 1352: `recover` overwrote a profile that was learned again in place

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** with no word and no copy.

**Cause.** Only the fleet file was set aside.

**Fix.** So is each profile, the persona and the roots, as `NAME.old`.

**Test.** `test_recover_keeps_a_copy_of_a_profile_that_it_replaces`.
