# Bug 193: `recover` said that all was well, and left out the persona

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** after a restore, when the last bundle had reached only the taps: no change could be made for want of the persona's file, or users were
silently given an older persona. The roots went the same way.

**Cause.** Nodes have those two files only inside a bundle, and `recover` looked only at the newest.

**Fix.** The state holds their hashes. `recover` takes each from the folder or from any bundle that has it, and otherwise treats it as any other
missing file. Taking them from the newest bundle to be had was dropped: it would overwrite a newer file in the folder with an older one.

**Test.** `tests/operator/test_recovery.py`: `test_recover_finds_the_persona_and_roots_in_an_older_bundle` and
`test_recover_does_not_take_older_roots_for_those_that_no_relay_got`.
