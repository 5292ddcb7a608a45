# Bug 1152: a survey listed a site again whose table was deleted by hand

**Found** by a tester (a model), by reading.

**Showed** as a record in `surveys/` that outlived its table, and from which the daily survey works.

**Cause.** Only `decoy remove` deleted the record.

**Fix.** Every change deletes the record of a site that has lost its table.

**Test.** `tests/operator/test_in_force.py`: `test_a_site_that_is_removed_by_hand_is_taken_from_the_surveys`.
