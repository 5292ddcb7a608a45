# Bug 5901: a limit that was typed the Russian way was refused

**Found by** a tester (a model), in 0.6.0.

**How it showed.** The page printed `1 500,5`, but took neither that nor `۱۲/۵` nor `12。5`.

**Cause.** It refused every comma, since one may group or divide, and knew few other marks.

**Fix.** It reads the marks of all four languages. Only a form such as `1,500` in Russian has two meanings, and the page says so. That costs nothing.

**Test.** `test_a_limit_is_read_as_each_language_writes_it`
