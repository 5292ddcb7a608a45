# Bug 357: a survey learned error pages in place of a good profile

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** when a site began to answer 429 or 5xx in the middle of a survey. The survey exited with 0, and users played visits made of error pages.

**Cause.** It took a passing state of the site for the site, as in [bug 359](0359-maintenance-page-unlists.md). The crawler passed over such answers, and nothing read the status of the visits' answers.
A 429 for `robots.txt` even counted as a missing file, which opens everything.

**Fix.** A survey has a third outcome beside passing and failing: the site is put off. Its addresses are followed, and its content is neither learned nor judged. That is so if over a third of the crawl's pages give errors,
for three days at most; or if the visits meet rate limits, or errors for what the site serves at other times, more often than once in 20 visits. A link that is always broken is so for every visitor, and is learned.

**What lost.** To fail the survey for any such answer: one link that always gives 500 kept a site from being listed again or followed ([bug 385](0385-one-error-page-blocked-relisting.md)).
To leave out only the visits that met an error: a rate limit hits the long ones, so the rest are no fair sample.

**Cost.** A site that always limits the survey's visits keeps its old profile, and each survey names it and exits with 1.

**Test.** `test_a_passing_state_is_not_taken_for_the_site`, cases `robots`, `crawl` and `visits`.
