# Bug 2043: `recover` gives advice that cannot work (open)

**Found** by a tester (a model), on the real programs.

**Showed** after the taps had missed a rotation: `--from RELAY` failed for every relay.

**Cause.** `choose_state` assumes that taps are never behind relays.

**Fix.** None has been tried. `--from TAP` works, and the guide says so.

**Test.** `test_recover_gives_advice_that_works_if_the_taps_missed_a_rotation` fails as expected.
