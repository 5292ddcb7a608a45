# Bug 1044: `recover --from` locked out the users of a relay that only the other folder listed

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the other folder had added a relay and replaced the decoy. `recover` and `apply` exited with 0, and named neither.

**Cause.** Only the chosen fleet's relays counted as unheard.

**Fix.** So does every relay in the fleet file of a node whose state is given up. `apply` then refuses until that relay is listed and has handed its decoys over, or is named with `--give-up`.

**Test.** `tests/operator/test_in_force.py`: `test_a_relay_that_only_the_other_folder_lists_is_not_given_up_unasked`.
