# Bug 399: with `bundle.txt` lost, a passing unlisting emptied users' bundles

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** if some site had opted out earlier, `bundle.txt` was lost, and the last decoy was unlisted for a while. Relays handed out a bundle with no decoy, and the command exited with 0.
A user who then lost the file `decoys` was locked out.

**Cause.** The fix of [bug 369](0369-last-opt-out-without-a-bundle.md) signed such a bundle if there was any opt-out at all.

**Fix.** It is signed only for an opt-out that the fleet file last sent, or some node's, still lacks. Otherwise relays keep the bundle that they have.

**What lost.** To ask only the folder would miss a command that was killed before it wrote the bundle, and a relay that was not reached.

**Cost.** None. A bundle that is signed for a new opt-out still lacks the unlisted decoys, as bug 369 says.

**Test.** `test_a_lost_bundle_is_replaced_by_an_empty_one_only_to_tell_of_an_opt_out`.
