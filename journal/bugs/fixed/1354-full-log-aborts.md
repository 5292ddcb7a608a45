# Bug 1354: a program aborted if it could not write its error

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as SIGABRT with `>log 2>&1` on a full disk.

**Cause.** `fmt::print` threw inside the last handler.

**Fix.** That line is written with `fputs`.

**Test.** `test_so_is_an_error_that_cannot_be_written`.
