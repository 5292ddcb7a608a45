# Bug 147: a full temporary folder made a survey unlist a site

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as `No space left on device`, `unlisted`, and exit status 0.

**Cause.** Any exception counted as a failed check.

**Fix.** A failure of the browser or the capture, or too few usable visits, leaves the site as it was, and the survey exits with 1. Cost: a site that
has changed and cannot be learned keeps its old profile until the operator acts.

**Test.** `tests/lab/survey/`: `test_a_site_stays_listed_when_our_own_visits_fail`.
