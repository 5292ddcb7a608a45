# Bug 1634: a dead site that was listed by hand keeps one with a closed robots.txt listed

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** with three sites, at every survey.

**Cause.** Since [bug 1451](1451-old-profiles-keep-mended-faults.md), such a site counted toward "most sites failed". It has no record, so it never became overdue.

**Fix.** Surveyed sites are compared only with each other. One that was listed by hand is compared with all.

**Cost.** Sound sites that were listed by hand do not help to unlist a surveyed one either, as in 0.5.0.

**Test.** `tests/lab/survey/test_survey_records.py`: `test_a_dead_site_that_was_listed_by_hand_keeps_no_other_listed`.
