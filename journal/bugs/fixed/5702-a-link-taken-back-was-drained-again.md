# Bug 5702: a link that the carrier took back for good was drained again at once (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The carrier set `may_drain = false` and sent SIGUSR1, as the manual says. The link was closed again after 0.24 s.

**Cause.** The hook read its file only at its start.

**Fix.** It reads `may_drain` at each drain. A link that was taken back by hand is not drained in any case until its tap has been recalled, also across the hook's restarts.

**Cost.** Its group has no handoffs until then.

**Test.** `test_a_link_that_is_taken_back_by_hand_waits_for_the_warden_and_stays`.
