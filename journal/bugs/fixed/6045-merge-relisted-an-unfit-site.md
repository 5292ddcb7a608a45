# Bug 6045: a merge listed a site again that a survey had found unfit

**Found by** a tester (a model), on the real programs.

**How it showed.** A site that now sent by Reno was back in every bundle, though the other folder had decided nothing about it.

**Cause.** Only an unlisting by hand was a refusal.

**Fix.** A survey's is one too, of its own kind, which the next passing survey takes back.

**Cost.** Users who have only that site wait for its next survey. Unlistings from before the upgrade are not noted.

**Test.** `UnionTest.ListsNoSiteThatEitherSurveyHasFoundUnfitAndLeavesItToTheNext`.
