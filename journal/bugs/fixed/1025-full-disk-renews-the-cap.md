# Bug 1025: on a full disk each start got a new daily cap

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** Three runs took 29 MB under a cap of 10.

**Cause.** `spent` and its spare were both written as new files, which need a free block.

**Fix.** If it cannot be replaced, its one line is written in place.

**Test.** `test_a_full_disk_stops_neither_a_start_nor_the_days_count`.
