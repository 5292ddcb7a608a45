# Bug 422: `recover` cost a removed site one of its last three profiles

**Found** by an independent tester (a model) that tried to break the fix of [bug 409](0409-recover-dropped-an-old-surveys-profiles.md), which caused it. No release had it.

**Showed** for a site that had had five profiles and was removed. An old backup was restored, and signed a bundle while it reached no node. After `recover` the site was listed again,
with the backup's profile in place of the third newest. The user who held that one got no page.

**Cause.** `recover` put the folder's profile first among the site's former ones, and a site that is listed again keeps only three.

**Fix.** It goes last. A site that still has its table keeps them all, as before.

**Cost.** A removed site that has three others does not keep the folder's profile. It did not before the fix of bug 409 either.

**Test.** `test_an_old_backups_profile_displaces_none_of_a_removed_sites_last_three`.
