# Bug 1351: the daily survey listed a site that the operator had unlisted

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as `relisted`.

**Cause.** Nothing told the survey's `unlisted` from the operator's.

**Fix.** The record says whether the surveys have the site listed. If they do and the table does not, only a survey by name lists it. A record of 0.5.0 says so after its next survey.

**Test.** `test_edits_take_no_site_from_the_surveys_and_an_unlisted_one_stays_so`.
