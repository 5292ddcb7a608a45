# Bug 1348: a site that one edit dropped and the next put back was never surveyed again

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as a listed site whose closed `robots.txt` nobody saw.

**Cause.** The fix of [bug 1152](1152-survey-lists-a-deleted-site.md) deleted its record.

**Fix.** An edit only sets the record aside, and it comes back with the table.

**Test.** `test_edits_take_no_site_from_the_surveys_and_an_unlisted_one_stays_so`.
