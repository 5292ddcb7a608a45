# Bug 162: a survey wrote a setting that nodes of 0.3.0 refuse

**Found** by an independent tester (a model) that tried to break the fixes to the operator's tools.

**Showed** as every change failing, even a drain, once a survey had found a site down.

**Cause.** It wrote `unlisted` whatever the nodes' version.

**Fix.** While a node that answers names no state, as those of 0.3.0 never do, a survey unlists nothing and exits with 1; a failed site stays in use
until `decoy remove` or the upgrade. Sending old nodes a fleet file of their own was dropped as code for old programs. A node that is down or takes no
orders cannot be asked, so the guide also stops the timer for the upgrade.

**Test.** `tests/operator/test_running.py`: `test_a_survey_unlists_nothing_while_a_node_may_not_know_the_setting` shows that the survey notices such a
node. It has no site that passes, so that nothing is unlisted was seen only by hand, with the programs of 0.3.0.
