# Bug 198: a killed `remove` did not finish when it was run again

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** as "lists no decoy named", while the nodes still listed it. A removed node's key stayed in the folder.

**Cause.** The command looked only at the fleet file, which is replaced first, and deletions came last.

**Fix.** It goes on if the last sent fleet file, a node or the bundle still has the name. For the key, see [bug 201](0201-killed-remove-is-half-done.md).

**Test.** `tests/operator/test_killed_commands.py`: `test_a_removal_that_is_killed_finishes_when_it_is_run_again`.
