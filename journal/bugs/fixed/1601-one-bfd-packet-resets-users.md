# Bug 1601: one BFD packet had a sound tap's users reset

**Found by** a tester (a model) that tried to break the taps' fixes.

**How it showed.** Refracted flows, and no others, were reset after a single BFD packet from the client's side. A failure of one direction also went unseen (1602).

**Cause.** The fix of bug 191 took the end of any BFD traffic for a failed link.

**Fix.** That fix is undone, so 1602 is part of bug 191.

**Test.** None: no code reads BFD now.
