# Bug 5315: `export-new` forgot a node whose export had failed

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** After a full disk, the second run exited with 0, and relay0 had no folder.

**Cause.** A node counts as exported once the operator's folder has its key, which was stored first.

**Fix.** It is stored last.

**Test.** `test_export_new_goes_on_with_a_node_whose_export_failed`.
