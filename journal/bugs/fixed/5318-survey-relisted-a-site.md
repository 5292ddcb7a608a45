# Bug 5318: a survey relisted a site that the operator had set `unlisted`

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** A survey had unlisted it first, and `set` exited with 0.

**Cause.** A refusal was noted only where the file changed from listed to unlisted.

**Fix.** `set HOST unlisted true` notes it itself.

**Test.** `test_a_site_that_a_survey_has_unlisted_can_be_kept_so`.
