# Bug 6098: a relay that never ran needs `relay remove --force` (open)

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** A relay was added with a mistyped address. Removing it was refused, since it "may only be cut off". So is a new address. Release 0.6.0 allows both.

**Cause.** Bug 3470's fix needs proof from every relay that may run. Once a bundle exists that is every relay, since one that takes no orders has no node key.

**Fix.** None yet. The folder would have to note which nodes were ever exported.

**Cost.** None.

**Test.** `test_a_relay_that_never_ran_is_removed_without_proof`, an expected failure
