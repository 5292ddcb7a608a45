# Bug 2200: by `http://`, an early 301 hung curl

**Found by** a tester (a model), on the running programs, in a fix of bug 1721.

**How it showed.** A site answered an upload of 40 MB with a 301 after 0.5 s. curl ran into its limit of 20 s, in four runs of four. Before that fix it took 0.9 s.

**Cause.** 8c687b03 held the answer's last byte back, and the 3 s after which that is released start only when the program's socket is empty.

**Fix.** That commit is undone, since a 301 is a common early answer. By reading, a 302 or 303 does the same, which is bug 1725.

A 301 now waits only [while the tunnel keeps up](../../decisions/http-answers-are-copied.md#early-redirections).

**Test.** `test_a_301_does_not_wait_behind_an_upload_that_nobody_reads`.
