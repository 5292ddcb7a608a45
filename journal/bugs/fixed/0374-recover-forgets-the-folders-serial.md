# Bug 374: `recover` forgot a bundle that the restored folder had signed

**Found** by an independent tester (a model) of the operator's tools.

**Showed** as a user who had connected between `key rotate` and `key retire`, and was locked out all the same. The folder had been restored from before the rotation, and had signed a bundle
while it reached no node. `recover`, `apply` and `key retire` all exited with 0.

**Cause.** That bundle had the old key and the highest serial, and a relay offers only a higher one. `recover` took the nodes' state and dropped the folder's serial with the rest of its branch.
`recover --from` did keep the serials of the nodes' branches, but missed a tie. And `key retire` did not wait for the bundle that a raised serial calls for: it signed that itself, as it deleted the key.

**Fix.** One rule, `outrank`, for every branch that is given up, the folder's too: if its bundle is another and its serial no lower, the state's serial goes above it, so the next change signs anew.
The folder's serial is read from both `state.txt` and `bundle.txt`. `key retire` refuses while `bundle.txt` is behind the state.

**What lost.** Signing in `recover`, which sends nothing and should make nothing. Signing in `key retire`, which leaves users no time.

**Cost.** One more `apply` after such a recovery. A bundle signed by a folder that is itself lost before `recover` is still unknown; any later signing outranks it by the clock.

**Test.** `tests/operator/test_recovery.py`: `test_a_bundle_that_the_restored_folder_signed_is_replaced_before_its_key_goes`.
