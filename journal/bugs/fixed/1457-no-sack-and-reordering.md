# Bug 1457: a server without SACK that remembers reordering was misjudged

**Found** by a developer (a model), who tried what [bug 1452](../open/1452-survey-unlists-a-sound-site.md) had only supposed.

**Showed** with `tcp_sack=0` and a route's `reordering`. At 4 or 5, Reno passed for CUBIC, so its users would stand out. At 6 or 8, CUBIC was called unfit.

**Cause.** Such a server sends a new segment for each duplicate ACK until it calls one lost. The trial counted those as the window that it keeps.

**Fix.** A server without SACK is judged only if, on one more connection, three duplicates draw the repeat.

**Cost.** Until it forgets, such a server cannot be newly listed from that address.

**Test.** `test_a_server_without_sack_that_remembers_reordering_is_not_judged`.
