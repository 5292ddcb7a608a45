# Bug 5853: a mail program kept the closed browser's history

**Found by** a tester (a model), in 0.6.0.

**How it showed.** After a click on a mail link, the temporary profile lasted as long as the mail program.

**Cause.** The launcher waited for every process whose environment named the profile, and all children inherit `TMPDIR`.

**Fix.** It waits only for the browser's own processes: those that were given the profile, and a Firefox that has restarted itself. That costs nothing.

**Tests.** `test_a_program_that_the_browser_has_started_does_not_keep_its_profile`, `test_a_browser_that_restarts_itself_keeps_its_profile`
