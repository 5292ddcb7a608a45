# Bug 209: closing the client's terminal lost part of the day's count

**Found** by an independent tester (a model) that tested the client.

**Showed** as 20 MB in `spent` after 61 had been used, so the daily cap could be passed.

**Cause.** The count is saved every 5 s and on exit, and SIGHUP ended the client without one.

**Fix.** SIGHUP stops it as SIGTERM does, unless it was started with that signal ignored. A second signal no longer cuts the last writes. SIGKILL and a power cut still lose up to 5 s.

**Test.** `test_the_days_count_outlives_the_terminal`. My first version of it ran under `faketime`, where the client's timers never fire.
