# Bug 790: a killed `refract-device` left programs waiting

**Found** by a tester (a model), who killed the script together with the client. A program that only read got no error in 170 s, even after the next `up`.

**Cause.** Only the script's exit trap aborted the device's connections, and SIGKILL runs no trap.

**Fix.** Whoever outlives the client aborts them. The script starts a watcher in a session of its own. `block`, which `up` and the service's end both run, does the same if no client holds the device, for a kill of the whole control group.

**Test.** `test_a_program_that_only_reads_gets_an_error_when_the_script_is_killed_too`.
