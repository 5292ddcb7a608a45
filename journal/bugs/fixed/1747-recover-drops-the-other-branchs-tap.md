# Bug 1747: `recover --from` silently dropped the other branch's tap

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** when 0.5.0 had added and removed a relay after the backup, and the restored folder gave that id to a tap.

**Cause.** The fix of bug 1630 doubted a gap among the ids only for the chosen branch's taps.

**Fix.** A gap proves a removal only if both branches knew of the id. And a tap that was added when removals were noted already is not the node whose removal went unnoted, so it stays listed.

**Left.** If 0.5.0 changed both branches, nothing tells a new tap of the one given up from a stolen one. It stays out, and `recover` now names it.

**Test.** `test_a_gap_among_the_chosen_branchs_ids_drops_no_tap_either`.

## Mended later

**Fix.** Neither guess is needed. Such a tap stays listed under a new id, and loses its node key. If it was stolen, its keys are worthless. If it is in line, relays wait for it, so no decoy is heard. Its group has no handoffs until the operator exports or removes it, and `recover` says so.

**Test.** `test_a_gap_among_the_chosen_branchs_ids_drops_no_tap_either`, `Branches.ATapThatMayBeStolenKeepsItsPlaceAndLosesItsId`.
