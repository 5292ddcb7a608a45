# Bug 6076: a session with both families was misread while it was down (fixed)

**Found by** a tester (a model), on the hook as [rewritten](../../decisions/hook-without-configure.md). No release had it.

**How it showed.** Each link had one session with an IPv4 and an IPv6 channel. Each restart of a drained link's session took the link back, and the decoy was heard on 27 of 115 flows. A dead link was never held.

**Cause.** The hook cut BIRD's reply into channels, and the cut took the first channel's last newline. A channel that is down ends with its filter's name, and the pattern wanted a newline behind that. So the link seemed to have a filter that was not the hook's.

**Fix.** The pattern asks only for the end of the name.

**Cost.** None.

**Test.** `test_a_session_with_both_families_stays_closed_and_is_held_while_it_is_down`.
