# Bug 244: `decoy remove` after `recover --from` listed the decoy

**Found** by an independent tester (a model) that tested the operator's tools, in the fixes of bugs 195 and 198.

**Showed** as exit code 0 and the decoy in the new bundle, if only the other branch's relay had it.

**Cause.** The branch was taken in after the command's edit, with an exception for what that edit had removed from the folder's own list.

**Fix.** The branch is taken in first, and the edit is made to the result, so every command acts as it would after an `apply`. The exception is gone.

**Test.** `tests/operator/test_branches.py`: `test_a_decoy_that_only_a_given_up_relay_has_can_be_removed_at_once`.
