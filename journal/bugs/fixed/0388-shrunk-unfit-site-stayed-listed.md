# Bug 388: a site that had shrunk and become unfit stayed listed

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** when a site was rebuilt with small pages and no cookies. The operator deleted its record, as told. It stayed in the bundle, and daily surveys skipped it.

**Cause.** The attempt at [bug 359](0359-maintenance-page-unlists.md) refused to judge such a site while it had a record, and a survey unlists no site that has none.

**Fix.** That attempt is undone.

**Cost.** Bug 359 stayed open until its own fix.

**Test.** `test_a_site_that_was_rebuilt_small_and_without_cookies_is_unlisted`.
