# Bug 151: a survey by name unlisted a hand-listed decoy for good

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** when the site was down during that survey: no later one looked at it.

**Cause.** It had no record, and only sites with one are surveyed daily.

**Fix.** A survey unlists only a site that has a record. It still names the failure, and exits with 1. Records now also keep `--relay-ms`, `--visits`,
`--pause` and `--seconds`, which the daily survey used to forget.

**Test.** `tests/lab/survey/`: `test_no_site_is_unlisted_that_no_survey_would_list_again`, `test_the_daily_survey_keeps_each_sites_options`.
