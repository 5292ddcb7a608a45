# Bug 5106: a session with no routes kept the warden from closing any link (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The IPv6 sessions were up but brought no prefix. When a tap died, the hook said that no other link worked. Another tester found it as bug 5503.

**Cause.** A spare link needed routes on every one of its sessions.

**Fix.** A closing needs another link that works, and each family that the closing link brings must come over another too.

**Cost.** None.

**Test.** `test_a_family_that_no_link_brings_neither_stops_a_closing_nor_ends_it`.
