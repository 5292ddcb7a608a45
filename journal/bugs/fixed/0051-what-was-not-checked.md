# Bug 51: some set-ups and faults are never checked

**Found** by a reviewer (a model), by reading.

**Showed** as no part of the promise check with one tap, with paused or killed clients, or with skewed clocks. Nor do the tests run the units under systemd or an enforcing AppArmor.

**Cause.** The schedules drew only taps and relays, and the judge of streams knows no cause for a cut but a relay's crash.

**Fix.** The part `one-tap` has a single tap, and pauses each client's proxy for up to 3 s. That tap has no fault of its own there.
The part `ends` kills proxies, and the judge excuses only that client's streams, if both ends get an error.
The part `skew` gives each relay a steady clock of its own, in a time namespace. A tap's data path reads the kernel's clock, so only the simulator skews taps, and nothing skews the time of day but the tag's own tests.
No test runs the units under systemd or an enforcing AppArmor: that needs a machine booted with them.

**Test.** `test_the_judge_knows_that_a_killed_proxy_cuts_its_own_streams` in `tests/lab/test_excuses.py` holds that excuse to its clause. The crash test of `tests/lab/test_faults.py` runs with skewed relays.
