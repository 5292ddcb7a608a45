# Bug 1745: a recorder of 0.5.0 ran on through the upgrade, and ended an opt-out

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** when an editor's older copy was saved before the recorder's round ended.

**Cause.** Each round saves the folder by the rules of the program that was started.

**Fix.** A new recorder holds a second lock on `.recorder`. While one runs that has only the first, no change is made, so the upgrade's first step fails until it is stopped. `stop` and `start` still work.

**Cost.** An opt-out waits for that too.

**Test.** `test_no_change_is_made_beside_a_recorder_of_an_earlier_release`.
