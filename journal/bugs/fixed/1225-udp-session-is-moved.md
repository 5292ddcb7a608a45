# Bug 1225: a working UDP session was moved to another server

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 939.

**How it showed.** A program sent a datagram that needs no answer, and paused for 11 s. Its name listed another server at each lookup, and its next requests went there.

**Cause.** The pause counted as 10 s of sending in vain.

**Fix.** At most 3 s count after each datagram, so it takes at least four in a row with no answer.

**Cost.** A program that tries every 25 s follows a moved name after 100 s, not 25. One that sends four spaced keep-alives which nobody answers may still be moved, like any one-way sender.

**Tests.** `PeerTableTest.APauseAfterAnUnansweredDatagramMovesNobody` and `.OneThatSeldomTriesFollowsItsNameToo`.
