# Bug 164: `recover` deleted the record of a site that 0.3.0 had unlisted

**Found** by an independent tester (a model) that tried to break the fixes to the operator's tools.

**Showed** as a site that no survey looked at again.

**Cause.** 0.3.0 unlists a site by removing its table. A state held only the records of sites with a table, and `recover` deletes all others.

**Fix.** A state holds every record, so relays keep these too.

**Test.** `tests/operator/test_recovery.py`: `test_recover_keeps_the_record_of_a_site_that_has_no_table`.
