# Bug 326: `recover` dropped an opt-out that only the folder held

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** when a restored folder saved an opt-out while no node answered. After `recover` and `apply`, which exited with 0, the site was listed.

**Cause.** Opt-outs were taken in from the nodes' given-up states, never from the folder's own.

**Fix.** `recover` keeps, as an edit of the fleet file, each opt-out that the recovered state may never have had: all of them if the folder's last change is no part of that state, and otherwise those that were not sent yet.
To keep every one would have had an old backup revive opt-outs that were taken back since. `.fleet.sent` is now written after the fleet file, so that a kill between the two does not do that either.

**Cost.** A folder that was both restored and changed revives such an opt-out, and says so.

**Tests.** In `tests/operator/test_recovery.py`: `test_recover_keeps_an_opt_out_that_no_node_got` and `test_recover_does_not_revive_an_opt_out_that_was_taken_back`.
