# Bug 400: `profile probe` kept a keep-alive that the site had switched off

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** as "after 2 s" for a profile that was probed again, where a fresh one got "none".

**Cause.** The probe of [bug 352](0352-no-keep-alive.md) did not tell a wait that was too short from a silence that was long enough, and kept the stored value after both.

**Fix.** It stores none if it saw none, and its connection was silent for over twice the stored interval and a second. So one lost packet erases nothing.

**What lost.** To store whatever the probe saw: a short one would erase what a capture showed.

**Limits.** If the server hangs up sooner than that, the old value stays until the site is learned again. An interval of 60 s is sometimes learned as 61 s, since the server's kernel fires such timers late.

**Test.** `test_a_probe_learns_a_servers_tcp_keep_alive`.
