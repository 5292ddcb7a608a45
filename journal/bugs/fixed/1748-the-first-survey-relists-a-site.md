# Bug 1748: the first survey after the upgrade listed a site that the operator had unlisted

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as `relisted`.

**Cause.** A record of 0.5.0 lacks the field by which bug 1351 was fixed, and only a survey wrote it.

**Fix.** Any change that unlists a site without a survey's word writes it.

**Left.** A site that was unlisted under 0.5.0 is listed again once it passes, as it would have been then.

**Test.** `test_the_first_survey_after_050_learns_again_what_is_not_unlisted`.
