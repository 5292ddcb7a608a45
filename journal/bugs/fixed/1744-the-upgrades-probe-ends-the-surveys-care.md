# Bug 1744: the upgrade's new probe took every site out of the surveys' care

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as a site that stayed listed after it had closed `robots.txt`. Surveys called its profile of 0.5.0 `unchanged`, so the operator had to probe a copy and list it by hand.

**Cause.** Nothing made a survey probe such a site again.

**Fix.** A record of 0.5.0 does not name its profile, and that now counts as a change of the site. So the first survey learns it again, with the usual care for a maintenance notice. `decoy add` says when it takes a site from the surveys.

**Cost.** That survey visits every site, as it would within 30 days anyway.

**Test.** `test_the_first_survey_after_050_learns_again_what_is_not_unlisted`.
