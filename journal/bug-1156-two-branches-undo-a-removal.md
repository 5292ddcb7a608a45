# Bug 1156: `recover --from` can undo the other branch's removal of a node (open)

**Found** by a developer (a model), while fixing bug 1041.

**Showed** when one branch removed a node or replaced the backplane key, another is chosen, and the folder has changes of its own too. The node is listed again, with the old key. Repeat the steps after a theft.

**Cause.** Neither the folder nor a node then has a state from before the branches parted. So a node that only one lists may as well have been added there.

**Why it stays open.** The state would have to list removed nodes and replaced keys, which changes a stored format.

**Test.** `tests/operator/test_in_force.py`: the last case of `test_recover_from_does_not_undo_what_shut_a_thief_out`, which is expected to fail.
