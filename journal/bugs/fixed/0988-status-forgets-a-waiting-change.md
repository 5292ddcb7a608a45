# Bug 988: `status` stopped saying that a tap's `max_flows` was not in force

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** after a restart of the daemon, which keeps the running table.

**Cause.** The new daemon compared the fleet file with the one that it started from, and not with the table that it took over.

**Fix.** It compares the table's size, at its start and at each reload.

**Test.** `tests/lab/test_status_advice.py`: `test_a_new_size_of_table_still_waits_after_a_restart_that_kept_the_table`.
