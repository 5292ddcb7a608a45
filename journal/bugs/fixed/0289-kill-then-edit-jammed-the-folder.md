# Bug 289: a kill just after the new state, and then an edit, jammed the folder

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with a kill between the writes of `state.txt` and `.fleet.sent`, and then an edit of the fleet file. Every change asked for `recover`, which failed.

**Cause.** Neither file matched the state, which is also how an old backup looks when it is unpacked over a folder.

**Fix.** For that moment `.fleet.replaced` names the copy that is about to go. Writing the copy first would only move the gap, and naming it in the state would hide a restore of the backup from just before.

**Cost.** One more small file is written and deleted in each change of the fleet file.

**Test.** `test_an_edit_after_a_kill_just_behind_the_new_state_is_sent`.
