# Bug 3104: an outdated relay looked healthy

**Found by** a tester (a model) of 5b999a08.

**Showed** as a relay that had missed a change, passed `/health`, and drew no alert.

**Cause.** Only the operator's folder knows the newest change, so a node cannot tell that it is behind.

**Fix.** Each node exports digests of its fleet file and its last change, and `RefractNodesDiffer` fires when they differ. The node still passes `/health`, and stays outdated until `apply`: nodes take changes only from the operator.

**Test.** `test_each_trouble_fires_its_own_alerts_and_no_other`.
