# Bug 94: `key retire` deleted the only key that users had

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** after a `key rotate` that met a full disk, or that found no `bundle.txt` in the folder. Both left two keys listed and no new bundle. `key
retire` then locked everyone out, with exit status 0.

**Cause.** The fleet file was saved before the bundle was written, a missing bundle counted as never published, and `retire` checked nothing.

**Fix.** A change writes all its drafts before it renames any, and syncs the folder after each rename. The state remembers the last bundle, so a
missing or older one is signed again. A rotation has two rounds: the bundle gets the new key only after every node has it. A second `rotate` finishes
the first. `retire` wants every node to report the new key and bundle as in force, and `--copied` for nodes that cannot be asked. No other command
takes a key out, not even a hand edit.

No least time between the two commands is enforced: after a theft the operator must be free to choose. Cost: `retire` is refused while a listed node
is down or runs 0.3.0.

**Test.** `tests/operator/test_refractctl.py`: `test_a_key_stays_until_a_bundle_has_the_next`, `test_a_full_disk_leaves_the_old_state_whole`, and one
that kills both commands at every `fsync`. `tests/lab/test_backup.py`: `test_a_new_key_waits_for_every_node_and_the_old_one_for_every_bundle`.
