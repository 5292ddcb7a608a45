# Bug 357: a survey learned error pages in place of a good profile

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** when a site began to answer 429 or 5xx in the middle of a survey. The survey exited with 0, and users played visits made of error pages.

**Cause.** It takes a passing state of the site for the site, as in [bug 359](bug-359-maintenance-page-unlists.md). The crawler passes over such answers, and nothing reads the status of the visits' answers.
A 429 for `robots.txt` even counts as a missing file, which opens everything.

**Open.** An attempt let any answer with status 429 or 5xx, to the crawler or in a captured visit, fail the survey of that site. One link that always gives 500 then kept a site from being
listed again or followed to a new address, which locked users out ([bug 385](bug-385-one-error-page-blocked-relisting.md)). That is worse, so it was undone.
A fix must stop only the learning, and yet not list again a site that is unfit, nor keep an outdated profile for ever.
To leave out only the visits that met an error lost: a rate limit hits the long ones, so the rest are no fair sample.

**Test.** `test_a_passing_state_is_not_taken_for_the_site`, cases `robots`, `crawl` and `visits`, is expected to fail.
