# Bug 2042: a spare does not follow a drained relay's egress address (open)

**Found** by a tester (a model), on the real programs.

**Showed** when the spare could not start, so the swap failed.

**Cause.** `keep_spares_alike` follows only a relay that is not draining.

**Fix.** None has been tried. Set the spare's address too.

**Test.** `test_a_spare_follows_a_drained_relays_egress_addresses` fails as expected.
