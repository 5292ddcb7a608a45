# Bug 908: one silent name stalled every direct site

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** Behind eight connections to a name that got no answer, one to a sound name waited 79 s.

**Cause.** Asio makes its lookups one at a time, with no deadline, and a process cannot end before they have.

**Fix.** Each name has a thread that nobody waits for, shared by all who ask for it. A lookup fails after 30 s, and at once if 256 are under way.

c-ares would need no threads, but direct sites must be found as the system finds them, by its own name services.

**Test.** `test_a_silent_name_holds_up_neither_another_nor_a_stop`.
