# Bug 6093: `roll` took a reboot after its failed command for the upgrade

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** The command failed on a relay, and the operator rebooted that machine. The next roll said "Already restarted by this command", left it on the old release, and exited with 0.

**Cause.** The node's run is noted before the command, and any later run counted as the command's work.

**Fix.** When the command fails, that entry is erased.

**Cost.** A command that restarts a node and then fails is run again. If the roll itself is killed first, nobody sees the failure, and the entry stays.

**Test.** `Roll.TakesNoRebootAfterAFailedCommandForTheUpgrade`, `test_a_restart_after_a_failed_command_is_no_upgrade`. `test_an_old_note_passes_over_no_node` had used a failed command to leave its note. It now kills the roll, and asserts the same.
