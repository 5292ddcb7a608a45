# Bug 1342: a command overwrote an edit that was saved while it ran

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as a lost `egress.deny`, saved while `decoy add` checked an address.

**Cause.** A change wrote back the text that it had read at its start.

**Fix.** It reads the file again before it writes, and changes nothing if that differs.

**Cost.** The command must be run again. An editor takes no lock, so an edit that is saved during the writing itself can still be lost.

**Test.** `test_a_command_does_not_overwrite_an_edit_that_is_saved_meanwhile`.
