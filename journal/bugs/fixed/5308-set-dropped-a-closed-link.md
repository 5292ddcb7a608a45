# Bug 5308: `set warden0 taps` took a slip, and dropped a closed link (also 5107)

**Found by** two testers (models), on the real programs.

**How it showed.** With `tpa2` for a dead `tap2`, the warden stopped standing in, and 0 of 3 pages came. A repaired tap's link stayed closed.

**Cause.** Only `warden add` and `warden remove` made the checks.

**Fix.** Every change makes them. One that removes a tap whose link is closed says what the carrier must do.

**Cost.** The clients of a warden's taps can no longer be changed one tap at a time, but only by one edit of the file.

**Test.** `test_set_meets_the_checks_of_a_new_warden` and `test_users_are_served_beside_a_lost_tap_whose_link_outlasts_every_restart`.
