# Bug 106: `status` hid a node that had missed a bundle or a backplane key

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as `ready` for a relay that had been down during `refractctl bundle`.

**Cause.** Only the fleet file's hash was compared.

**Fix.** A node reports the hashes of its keys and bundle in force, and its state's id, which covers the profiles.

**Test.** `tests/lab/test_backup.py`: `test_a_new_key_waits_for_every_node_and_the_old_one_for_every_bundle`.
