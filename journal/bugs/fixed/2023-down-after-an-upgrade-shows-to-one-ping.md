# Bug 2023: after an upgrade's `down`, one ping shows that the client ran

**Found by** a tester (a model), on the running programs.

**How it shows.** From the `down` of a block that 0.5.0 set until a restart, a packet from 240.0.1.1 gets no answer. That shows a neighbour that the client has run.

**Cause.** 0.5.0 did not note where its count began, so the fix of bug 1930 retires every address from the range's start.

**Fix.** The script no longer takes over a block of 0.5.0, and that code is deleted with its tests. Every later block notes where its count began.

**Cost.** A machine that is still blocked by 0.5.0 must be restarted after the upgrade.
