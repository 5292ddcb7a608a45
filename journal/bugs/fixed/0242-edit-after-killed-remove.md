# Bug 242: an edit after a killed `remove` deleted a listed node's key

**Found** by an independent tester (a model) that tested the operator's tools, in the fix of bug 201.

**Showed** with `relay remove` killed just before it replaced the fleet file, and then a comment added by hand. The relay took no more orders.

**Cause.** Any fleet file but the old one was taken for the killed command's.

**Fix.** Each noted deletion has a mark of what the new fleet file says of the file's owner, and is made only if the present one says the same.
Deleting only what has no listed owner would not do: `relay add` and `decoy add` delete a file of an owner that they list. While the fleet file is
damaged, the note waits. The tester also saw, by reading, that such a note in a read-only folder would fail `stop` before it told any node. It did;
`stop` now leaves the note alone.

**Test.** `tests/operator/test_killed_commands.py`: `test_an_edit_after_a_killed_removal_costs_no_listed_node_its_key` and
`test_a_killed_removal_does_not_hold_up_a_stop_from_a_read_only_folder`.
