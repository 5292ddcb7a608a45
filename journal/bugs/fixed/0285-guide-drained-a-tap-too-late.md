# Bug 285: the guide's upgrade of a tap asked for a drain that could not work

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** when it was followed to the letter from 0.3.0. The new daemon refused the old layout, the old one was gone, `drain` failed at once, and the detach killed 3 to 14 refracted flows.

**Cause.** The only way to learn of a new layout was to restart, and only a running daemon can be drained.

**Fix.** `refract-tap --check` makes the same test of the running data path as a start does. The guide runs it first, and drains the old daemon if it fails.

**Test.** `test_no_daemon_starts_with_the_sides_of_a_running_link_reversed` shows that `--check` makes that test. The tester's script was rerun with the guide's new steps.
