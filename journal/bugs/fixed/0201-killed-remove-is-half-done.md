# Bug 201: a killed `decoy remove` left its site listed, and out of the surveys' care

**Found** by an independent tester (a model) that tested the operator's tools, by reading the fix of bug 163.

**Showed** with a kill between the deletion of the site's record and the new fleet file, and then `apply`.

**Cause.** Two files cannot change at once, and either order leaves half a change.

**Fix.** A change first notes what it will delete. Whichever command next takes the folder's lock deletes those files if the fleet file was
replaced, and else only the note. Deriving the deletions from the fleet file was dropped: a damaged one would cost the node keys.

**Test.** `tests/operator/test_refractctl.py`: `test_a_removal_that_is_killed_at_any_step_is_whole_or_not_at_all`.
