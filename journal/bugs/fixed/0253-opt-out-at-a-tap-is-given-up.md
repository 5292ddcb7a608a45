# Bug 253: `recover --from` gave up an opt-out that had reached only the taps

**Found** by a model, by reading, while it fixed bug 247.

**Showed** when `decoy opt-out` missed the relays and a restored folder then changed only the relays. After `recover --from RELAY` and `apply`, which exited with 0, the site was listed again.

**Cause.** Only relays were asked what a given-up branch held, since only they hand things to users. Taps get a change first.

**Fix.** A change takes in the opt-outs of every tap that it finds in a given-up state.

**Left.** A tap that answers only between a change's first look and its delivery is overwritten unasked.

**Test.** `test_an_opt_out_that_reached_only_a_tap_outlives_its_branch`.
