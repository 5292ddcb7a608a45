# Bug 1244: a reused name let a stolen relay's id back in

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** after `relay remove`, `relay add` under the same name, and `apply` with a copy from before. The stolen relay took over 45 flows.

**Cause.** The fix of bug 1045 passed any id if the name was in force.

**Fix.** An id that is not new must be in force for that name, or be the one that the node runs with, as it answers to its node key.

**Cost.** A node that is renumbered needs a higher id than any before.

**Test.** `tests/operator/test_in_force.py`: `test_an_older_copy_does_not_give_a_replacement_the_removed_nodes_id`.
