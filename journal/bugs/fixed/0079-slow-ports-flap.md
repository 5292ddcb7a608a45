# Bug 79: slow ports flapped for good after one loss of carrier

**Found by** a reviewer (a model) that read the code against drivers and specifications, and showed it with veths in `mode dormant`.

**How it showed.** With ports that need 4 s to negotiate, both were up together for 0 of 60 s.

**Cause.** A port that the daemon had raised got 3 s. Then it counted as failed and the other port went down, to be raised in its turn with 3 s. Linux's ixgbe allows itself 13.5 s.

**Fix.** The rule is now `PortPair`, which touches no device. Each port that was raised has its own 30 s, and one that has had its carrier fails at once.
Any fixed time only moves the bug, so the time doubles after each miss until both ports are up. A longer wait would have made a new daemon raise a failed link for 30 s,
so it now takes the ports as it finds them.

**Cost.** If a port is dead when it is raised, the far router sees a live link for 30 s, not 3.

**Test.** `tests/tap/link_state_test.cpp`, with negotiations from 10 ms to 100 s.
