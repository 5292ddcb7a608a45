# Bug 5309: one change under a wrong date blocked every later bundle

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** With the clock two years ahead, the daily survey renewed the bundle. With the date right again, `decoy opt-out`, `bundle` and `key rotate` all failed.

**Cause.** A bundle that would expire before the last was signed was refused, as if only today's clock could be wrong.

**Fix.** Nothing tells which date is wrong, so the new bundle keeps the last one's expiry and is valid by both. A warning says to run `bundle` once the clock is right.

**Cost.** Until then, bundles have the longer life. A second `bundle` under a clock that is still far behind signs one that has expired.

**Test.** `test_a_change_under_a_date_that_is_far_ahead_holds_up_no_later_one`.
