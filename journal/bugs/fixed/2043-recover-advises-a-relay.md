# Bug 2043: `recover` gives advice that cannot work

**Found** by a tester (a model), on the real programs.

**Showed** after the taps had missed a rotation: `--from RELAY` failed for every relay.

**Cause.** `choose_state` assumes that taps are never behind relays.

**Fix.** `recover` looks for each node's state whether all its files can be had, and names those nodes.

**Test.** `test_recover_gives_advice_that_works_if_the_taps_missed_a_rotation`.
