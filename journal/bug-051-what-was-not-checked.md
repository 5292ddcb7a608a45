# Bug 51: some set-ups and faults are never checked

**Found** by a reviewer (a model), by reading.

**Showed** as no part of the promise check with one tap, with paused or killed clients, or with skewed clocks. Nor do the tests run the units under systemd or an enforcing AppArmor.

**Cause.** The schedules drew only taps and relays, and the judge of streams knows no cause for a cut but a relay's crash.

**Partly fixed.** The part `one-tap` has a single tap, and pauses each client's proxy for up to 3 s. That tap has no fault of its own there.
The part `ends` kills proxies, and the judge excuses only that client's streams, if both ends get an error.
Skew, systemd and AppArmor are still **open**. Only the simulator gives each node a clock of its own.

**Test.** `test_the_judge_knows_that_a_killed_proxy_cuts_its_own_streams` in `tests/lab/test_excuses.py`, holds that excuse to its clause. `test_the_check_has_a_part_with_skewed_clocks` is a strict expected failure.
