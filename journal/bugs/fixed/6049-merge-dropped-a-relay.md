# Bug 6049: a merge dropped a relay that was in use

**Found by** a tester (a model), on the real programs.

**How it showed.** After `recover --from` and `apply`, a relay that only the other folder listed was unlisted while it ran, and its streams were reset.

**Cause.** A merge kept the other folder's taps, but not its relays.

**Fix.** It keeps every node that neither folder has removed.

**Test.** `UnionTest.KeepsARelayThatOnlyTheOtherHas` and `test_a_relay_that_only_the_other_folder_lists_is_not_given_up_unasked`.
