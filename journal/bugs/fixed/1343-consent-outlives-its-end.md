# Bug 1343: a site's consent to POSTs outlived the survey that ended it

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as 12 uploads after that survey had met a 503, and as 6 by a daily survey that was running.

**Cause.** The end was saved only along with a new profile, and a running survey did not look.

**Fix.** A survey by name saves the end before anything else, and every survey looks before each visit. A profile that holds other requests than GET, with no consent, is unlisted if it cannot be replaced.

**Cost.** Such a site is out of use until a survey passes.

**Test.** `test_a_consent_ends_though_that_survey_fails`.
