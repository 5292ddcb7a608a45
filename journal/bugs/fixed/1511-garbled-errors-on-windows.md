# Bug 1511: errors were garbled on Windows

**Found by** CI.

**How it showed.** A folder with a Cyrillic name appeared as `Ð°Ð³`.

**Cause.** The fix of bug 1354 wrote errors by `fputs`, since `fmt::print` throws on a full disk. Only the latter gives the console Unicode.

**Fix.** `fmt::print` is back, and its failure is caught.

**Test.** `test_the_window_stays_until_its_error_has_been_read`, under Wine.
