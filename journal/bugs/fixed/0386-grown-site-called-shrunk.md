# Bug 386: a site that had only grown was called shrunk

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** when a front page gained five links to small pages. Every later learning failed, a move was not followed, and users were locked out.

**Cause.** The attempt at [bug 359](0359-maintenance-page-unlists.md) compared the median sizes of the first nine pages of two crawls, which need not be the same pages.

**Fix.** That attempt is undone. To compare only the recorded pages lost: it leaves [bug 388](0388-shrunk-unfit-site-stayed-listed.md).

**Cost.** Bug 359 stayed open until its own fix.

**Test.** `test_a_site_is_followed_though_it_has_gained_small_or_broken_pages`, case 200.
