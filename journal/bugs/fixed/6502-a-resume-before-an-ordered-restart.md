# Bug 6502: a relay could be resumed between `roll`'s command and its restart

**Found by** a tester (a model), who tried to break the fix of [bug 6096](6096-edit-resumes-a-relay-under-roll.md).

**How it showed.** The command only ordered a reboot. An older fleet file was applied before that came, and the restart cut 3 of 8 streams.

**Cause.** The roll took a node off its list of restarting ones as soon as it answered, though it had not restarted yet.

**Fix.** A node stays on that list until it has restarted, or its command has failed.

**Cost.** None.

**Test.** `test_no_node_is_resumed_while_a_roll_awaits_the_restart_that_it_ordered`
