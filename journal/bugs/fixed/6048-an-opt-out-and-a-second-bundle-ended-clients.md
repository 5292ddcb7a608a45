# Bug 6048: an opt-out and one more bundle made clients exit (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** An operator opted two names of a site out, one after the other. In 7 of 10 rounds, up to three of twelve clients logged `map::at` and exited, which reset their programs.

**Cause.** The working set keeps its decoys in three lists. A new bundle took the site out of two, and left the list of those on offer to the next review. A second bundle in the same turn looked that list's names up among the candidates.

**Fix.** Whatever drops a decoy takes it off offer at once.

**Test.** `OptOutTest.ASecondBundleRightBehindAnOptOutFindsThatSiteGone`.
