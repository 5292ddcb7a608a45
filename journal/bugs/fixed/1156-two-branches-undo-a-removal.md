# Bug 1156: `recover --from` can undo the other branch's removal of a node

**Found** by a developer (a model), while fixing bug 1041.

**Showed** when one branch removed a node or replaced the backplane key, another is chosen, and the folder has changes of its own too. The node is listed again, with the old key. Repeat the steps after a theft.

**Cause.** Neither the folder nor a node then has a state from before the branches parted. So a node that only one lists may as well have been added there.

**Fix.** The state lists the removed nodes and the replaced backplane keys. Both lists only grow, and `recover` takes their union over all branches. It keeps the one key that no branch has replaced.
If there are two, each may have reached the other branch's thief, so it makes a third. This replaces the comparison of [bug 1041](1041-recover-from-lets-a-thief-back.md).

A state of 0.5.0 has no such lists. So a state also says up to which id removals went unnoted, and an id up to there that it does not list counts as removed.
All three fields are left out while they say nothing, so stored states keep their text and id.

**Cost.** A node's new id also outlives its branch, since the old one cannot be told from a stolen node's. A node whose id a branch of 0.5.0 had skipped by hand counts as removed there, and `recover` says so.

**Tests.** `tests/operator/test_in_force.py`: `test_recover_from_does_not_undo_what_shut_a_thief_out`, `test_a_backplane_key_that_both_branches_replaced_is_replaced_again`.
