# Bug 6047: `bundle` was refused after the last decoy's opt-out

**Found by** a tester (a model), on the real programs.

**How it showed.** The guide asks for it, and it said that a bundle needs a decoy.

**Cause.** That check knew nothing of opt-outs.

**Fix.** A station that has a bundle and an opt-out may sign another.

**Test.** `test_a_bundle_can_be_signed_after_the_last_decoy_has_opted_out`.
