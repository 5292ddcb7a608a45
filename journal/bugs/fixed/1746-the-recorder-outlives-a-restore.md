# Bug 1746: after a restore, an opt-out did not stop the recorder

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as 469 requests after `decoy opt-out` had exited with 0.

**Cause.** The guide's `mv` takes the recorder's working directory along, so it read the old folder.

**Fix.** The recorder and the survey find the folder by the path that it had when they began.

**Left.** Such a recorder holds the old folder's lock, so a second could be started. The guide now stops it first.

**Test.** `test_a_site_can_opt_out_of_a_recorder_that_has_outlived_a_restore`.
