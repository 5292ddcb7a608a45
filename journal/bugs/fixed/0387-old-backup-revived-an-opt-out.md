# Bug 387: `recover` from a backup of 0.3.0 revived an opt-out

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** when the opt-out had been taken back since, and the site was the only decoy. The next change signed a bundle with no decoy, and users were locked out.

**Cause.** The attempt at [bug 368](0368-recover-dropped-an-opt-out-without-a-state.md) kept every opt-out of a folder without `state.txt`, and no folder of 0.3.0 has one.

**Fix.** That attempt is undone. To go by the folder's copy of what it sent is no cure for both: that copy also has an opt-out that reached no node.

**Cost.** [Bug 368](0368-recover-dropped-an-opt-out-without-a-state.md) came back, and has since been fixed in another way.

**Test.** `test_recover_does_not_revive_an_opt_out_that_was_taken_back`, case `as of 0.3.0`.
