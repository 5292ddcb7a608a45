# Bug 1307: a paused relay lost its streams if one tap could not reach it

**Found by** a tester (a model), on the running programs.

**How it showed.** A relay paused for 25 s, and one of two taps was parted from it for 4 s. A chat was reset.

**Cause.** Taps told each other of a relay's pings, and not of its kernel's answers.

**Fix.** They tell of both, in the same message. A tap that the kernel has just answered does not ask, so that stale word cannot put off the news of a death.

**Cost.** Two more times in each peer's record. A tap of 0.5.0 still tells only of pings.

**Test.** `QuietRelay.KeepsItsTunnelsWhileItsKernelAnswersAnotherTap`.
