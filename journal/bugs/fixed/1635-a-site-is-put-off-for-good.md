# Bug 1635: a site that is put off is never unlisted

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** as a site that was still listed after 24 days of status 429.

**Cause.** The fix of [bug 1453](1453-survey-keeps-a-dead-site.md) cleared the date of the first failure whenever a survey had findings, as one that puts a site off has.

**Fix.** Only a pass clears it.

**Cost.** None beyond that of bug 1453.

**Test.** `tests/lab/survey/test_survey_records.py`: `test_a_site_that_is_put_off_starts_its_week`.
