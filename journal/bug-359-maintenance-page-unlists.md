# Bug 359: a maintenance page unlisted a site

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** when a site answered every request with one small page, with status 200 and no links. The survey found too few cookies for an offer, and unlisted the site. If the page set cookies, it became the profile.

**Cause.** It takes a passing state of the site for the site, as in [bug 357](bug-357-survey-learned-error-pages.md).

**Open.** An attempt neither learned nor judged a site whose sample had shrunk to half its pages, or to under a third of their median size. It called a site that had only grown shrunk, which locked
users out ([bug 386](bug-386-grown-site-called-shrunk.md)), and kept an unfit one listed ([bug 388](bug-388-shrunk-unfit-site-stayed-listed.md)). Those are worse, so it was undone: a site that a notice
has unlisted comes back with the next survey that passes. One survey cannot tell a notice from a site that was rebuilt small, since both give the same answers.
To unlist only after two surveys lost: it needs a new field in the record, maintenance can outlast a day, and the page would still be learned.

**Tests.** Expected to fail: `test_a_passing_state_is_not_taken_for_the_site`, cases `notice` and `notice without cookies`; `test_a_notice_that_goes_up_after_the_crawl_is_not_learned`;
`test_a_notice_does_not_unlist_a_site_of_one_small_page`.
