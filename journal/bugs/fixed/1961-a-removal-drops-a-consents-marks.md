# Bug 1961: `decoy remove` made the station forget that a consent had ended

**Found by** a tester (a model), at 4b0cb737.

**How it showed.** The removal took the site's marks out of the bundle, in 2 of 2 runs, so a user who missed the bundle in between kept the starter of POSTs. An editor's older copy of the fleet file then listed that profile again.

**Cause.** Only the survey's record told of the end, and `decoy remove` and `decoy add` delete that.

**Fix.** The state has `ended_consents`: each such site, with the marks of its starters until then. It stands in for a missing record, and the bundle has those marks whenever the site is not listed.
A site leaves it by a survey with `--consent`, or by `decoy add` with a profile of POSTs, which has always been the operator's own word.

**Cost.** One more field in the state, left out while it is empty, and 8 bytes in the bundle for each mark.

**Test.** `test_the_end_of_a_consent_outlasts_a_removal`.
