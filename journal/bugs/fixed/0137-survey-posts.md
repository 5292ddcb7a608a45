# Bug 137: a survey sent POSTs, and so did users

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** in a site's log: 23 from the survey, and about 10 from one user in 10 s.

**Cause.** Chromium runs a page's scripts, and nothing looked at methods.

**Fix.** The browser loads an extension of two rules that blocks every method but GET. A visit in which another got through all the same is left out
of the profile. Turning scripts off would have lost the cookies that they set. Cost: a surveyed visit lacks the POSTs of a real one. A profile that an
earlier survey learned keeps its POSTs until the next survey ([bug 413](0413-posts-outlived-a-survey.md)).

**Test.** `tests/lab/survey/`: `test_a_pages_scripts_send_only_get`.
