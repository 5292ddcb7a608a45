# Bug 163: the next survey undid a `decoy remove` that had been killed

**Found** by an independent tester (a model) that tried to break the fixes to the operator's tools.

**Showed** as the site listed again, after an `apply` that exited with 0.

**Cause.** The site's record was deleted last, and nothing else says that it should go.

**Fix.** Records are deleted first. A kill just after that left the site listed and out of the surveys' care, which is [bug 201](0201-killed-remove-is-half-done.md).

**Test.** `tests/operator/test_killed_commands.py`: `test_a_removal_that_is_killed_leaves_no_record_to_list_the_site_again_by`.
