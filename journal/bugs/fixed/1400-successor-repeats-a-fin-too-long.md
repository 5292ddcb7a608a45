# Bug 1400: a successor repeated an unanswered FIN for twice as long as Linux

**Found** by a tester (a model) as a lead: in one run, refracted flows had last packets 223 to 245 s after their FIN. That run did not record whether its relay was succeeded.

**Showed** when clients left FINs unanswered, and the relay was killed. The last packets of 10 refracted flows came after 139 to 217 s, and those of ordinary ones by 99 s.

**Cause.** A successor that inherited a FIN did not count its socket as closed. So it had an open one's patience of 925 s, until the voice reset it. It also counted from its own first repeat.

**Fix.** Such a socket is closed, and counts from the first repeat that the gate [noted](1006-successor-forgets-the-back-off.md). In the same trial 6 refracted flows ended by 103 s, and ordinary ones by 102 s. It costs nothing.

**Test.** `BackOff.OfAFinEndsWhenAClosedSocketsDoes`.
