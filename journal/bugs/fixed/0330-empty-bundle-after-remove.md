# Bug 330: `decoy remove` after the last opt-out signed a bundle that no client accepts

**Found** by an independent tester (a model) that tried to break the fix of bug 45.

**Showed** when the last decoy had opted out and the operator lifted that. The command signed a bundle with no decoy and no mark, and clients exited with "the bundle lists no decoy".
The bundle that would have stopped the remaining users' visits was gone.

**Cause.** With no decoy listed, `next_bundle` copies the last bundle and gives it the fleet's marks, even if there are none.

**Fix.** A bundle with no decoy keeps its marks if the fleet has none. The next decoy that is listed replaces it as before.

**Cost.** None known.

**Test.** `test_lifting_the_last_opt_out_leaves_a_bundle_that_clients_take`.
