# Bug 1226: a tap that paused gave a paused relay up

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 1100.

**How it showed.** A relay paused for 20 s, and meanwhile a tap's daemon for 4 s. The relay's streams were reset. A tap that is cut off for as long does the same.

**Cause.** The tap stopped asking the relay's kernel 3.3 s after its last answer, even if it had been unable to ask in that time.

**Fix.** It asks for as long as it is counting the relay's silence, a count that leaves out its own absences. Only a refusal stops it sooner. That also covers a pause which began while the daemon was away.

**Cost.** A relay that has lost power draws about a dozen more SYNs from each tap. A tap that then hears no relay at all goes on sending five a second.

**Tests.** `QuietRelay.KeepsItsTunnelsThough*`.
