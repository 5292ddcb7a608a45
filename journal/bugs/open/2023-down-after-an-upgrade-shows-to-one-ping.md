# Bug 2023: after an upgrade's `down`, one ping shows that the client ran (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** From the `down` of a block that 0.5.0 set until a restart, a packet from 240.0.1.1 gets no answer. That shows a neighbour that the client has run.

**Cause.** 0.5.0 did not note where its count began, so the fix of bug 1930 retires every address from the range's start.

**Not fixed.** No fix was tried. Any later start could let a kept address onto the link. The changelog advises a restart.
The fix of bug 2022 does not reach it, since no filter stays after `down`. Nor would the rules tried for bug 2181, since a kept address is used at any port.

**Test,** expected to fail: `test_no_known_address_is_silent_after_an_upgrades_down`.
