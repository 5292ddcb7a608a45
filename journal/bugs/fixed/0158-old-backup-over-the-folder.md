# Bug 158: a backup with no state, unpacked over the folder, overwrote the nodes

**Found** by an independent tester (a model) that tried to break the fixes to the operator's tools.

**Showed** as a replaced backplane key back on the nodes, an opted-out site listed again, and a user locked out, after the `apply` that `status` asked
for.

**Cause.** The newest `state.txt` stayed beside the old files, and was taken as proof of their age. Nothing guarded the backplane key.

**Fix.** A state counts only if the fleet file or `.fleet.sent` has the hash that it names. Asking that of `.fleet.sent` alone, or judging by the
bundle's serial, would have refused a folder whose command was killed. Only `key replace-backplane` changes the backplane key; if it is killed
half-way, it has to be run again, and `apply` says so. The guide moves the old folder away first.

**Test.** `tests/operator/test_recovery.py`: `test_a_backup_with_no_state_that_is_unpacked_over_the_folder_sends_nothing` and
`test_a_replaced_backplane_key_does_not_come_back`.
