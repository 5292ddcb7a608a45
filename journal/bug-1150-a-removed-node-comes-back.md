# Bug 1150: an editor's older copy lists a removed node again (open)

**Found** by a tester (a model), by reading.

**Showed** when the file was opened before `relay remove` and saved after it. `apply` lists the node under its old name and id, so its old peer key works again, unless `key replace-backplane` came between.
Its node key stays deleted. But if a node is listed again with the same name, id and address, and is down during a `recover`, an older backup's key for it stays.

**Cause.** The state does not say which nodes were removed.

**Why it stays open.** The fix is a list of removed names and ids in `state.txt`, which changes a stored format.
Without it, one could only refuse every new node whose id is under `last_id`. That would refuse operators who number their taps from 1 and their relays from 100.

**Test.** `tests/operator/test_in_force.py`: `test_an_editors_older_copy_does_not_list_a_removed_node_again`, which is expected to fail.
