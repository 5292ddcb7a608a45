# Bug 6042: the consent of a site that was listed by hand did not end if that survey failed

**Found by** a tester (a model), on the real programs.

**How it showed.** Users went on replaying POSTs at a site that had withdrawn.

**Cause.** A consent was read from the site's record, which `decoy add` deletes.

**Fix.** A site with no record has consented if its profile holds other requests than GET.

**Test.** `test_so_does_that_of_a_site_that_was_listed_by_hand`.
