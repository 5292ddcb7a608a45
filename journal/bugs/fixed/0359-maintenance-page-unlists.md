# Bug 359: a maintenance page unlisted a site

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** when a site answered every request with one small page, with status 200 and no links. The survey found too few cookies for an offer, and unlisted the site. If the page set cookies, it became the profile.

**Cause.** It took a passing state of the site for the site, as in [bug 357](0357-survey-learned-error-pages.md). One survey cannot tell a notice from a site that was rebuilt small, since both give the same answers. Only time can.

**Fix.** If two thirds of the recorded sample pages have changed and three different pages or fewer are left, the site is put off, and its record says since when. After three days it is learned or unlisted as any other.
The sample is also fetched again after the visits, for a notice that goes up in between.

**What lost.** To compare the median sizes of two crawls, with no end to the wait. It called a site that had only grown shrunk, and did not follow its address ([bug 386](0386-grown-site-called-shrunk.md)),
and it kept an unfit one listed ([bug 388](0388-shrunk-unfit-site-stayed-listed.md)). To unlist only after two surveys: maintenance can outlast a day, and the page would still be learned.

**Cost.** A site that really was rebuilt so small keeps its old profile for three days. A notice with many working links, one that lasts longer, or one at a site's first survey is learned, until the survey after it.

**Tests.** `test_a_passing_state_is_not_taken_for_the_site`, cases `notice` and `notice without cookies`; `test_a_notice_that_goes_up_after_the_crawl_is_not_learned`;
`test_a_notice_does_not_unlist_a_site_of_one_small_page`; `test_a_site_that_was_rebuilt_small_and_without_cookies_is_unlisted`.
