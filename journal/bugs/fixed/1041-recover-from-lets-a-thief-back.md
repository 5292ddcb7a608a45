# Bug 1041: `recover --from` brought a stolen node and the stolen backplane key back

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the steps after a theft had reached only a tap, and a backup was restored. The next `key rotate` sent the thief the new key.

**Cause.** To give a change up was to give up all of it.

**Fix.** `recover` compares each state that it gives up with one that it descends from: the chosen state, or the folder's own. It repeats the removals and the new backplane key that lie between them.
[Bug 1156](1156-two-branches-undo-a-removal.md) is what remains.

**Cost.** `recover --from` refuses if neither the folder nor a node has the given-up fleet file.

**Test.** `tests/operator/test_in_force.py`: `test_recover_from_does_not_undo_what_shut_a_thief_out`.
