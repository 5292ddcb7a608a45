# Bug 224: `--check` passed a record that stops the daemon

**Found by** an independent tester (a model) that tested the fixes to taps.

**How it showed.** With an empty `NAME.record`, `refract-tap --check` said that the host could be the tap, and the daemon then refused to start.

**Cause.** The record was added to the daemon's start, and not to the check.

**Fix.** The check opens it as the daemon does, and asks whether the unit's user could read it, as for the other files.

**Test.** `test_the_check_refuses_a_damaged_record`.
