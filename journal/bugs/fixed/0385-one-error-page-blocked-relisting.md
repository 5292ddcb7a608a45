# Bug 385: one page that gave 500 kept a site from being listed again or followed

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** as a user who was locked out: the only decoy stayed unlisted, or at its old addresses, on every survey.

**Cause.** The attempt at [bug 357](0357-survey-learned-error-pages.md) failed a site's whole survey for any answer with status 429 or 5xx.

**Fix.** That attempt is undone. To keep the old profile and still list the site lost: a broken link would then hide that a site has become unfit.

**Cost.** Bug 357 stayed open until its own fix.

**Test.** `test_a_page_that_always_fails_does_not_keep_a_site_unlisted`, and `test_a_site_is_followed_though_it_has_gained_small_or_broken_pages`, case 500.
