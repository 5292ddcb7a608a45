# Bug 97: the daily survey started a stopped station

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** after a `stop` on a full disk, which stopped the nodes but could not note it. The next survey turned handoffs on again.

**Cause.** A stop lived only in the fleet file, which every delivery overwrote.

**Fix.** The last order to stop or start is kept in `switch.txt` with a serial, apart from the state, and every change sends the highest that the
folder or any node has.

Two simpler rules were thought through and dropped. If any stopped node stops the rest, one that missed a `start` takes the station down at the next
survey. If a stopped folder always wins, so does a backup that was made during a stop. Cost: `handoffs = true` written by hand no longer starts a
station.

**Test.** `tests/lab/test_backup.py`: `test_no_change_undoes_a_stop_or_a_start_that_the_folder_has_forgotten`.
