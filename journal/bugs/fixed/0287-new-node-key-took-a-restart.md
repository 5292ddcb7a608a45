# Bug 287: the guide's cure for a missing node key cut a relay's streams

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** after a restore from before the relay's export. The guide said to export it again and restart it, and it could not be drained for want of the key.

**Cause.** A daemon read its node key once.

**Fix.** It reads the key twice a second, and opens its control port anew when that has changed. To read it only at a reload would miss a key that is copied after the fleet file.

**Test.** `test_a_node_whose_key_was_lost_takes_a_new_one_without_a_restart`.
