# Bug 1600: one outbound ICMP error found a user

**Found by** a tester (a model) that tried to break the taps' fixes.

**How it showed.** The censor sent errors that quoted open flows to a host abroad. None of 77 arrived for refracted flows, and all 64 for ordinary ones.

**Cause.** The fix of bug 1381 judged errors from the client's side as if the cables were swapped.

**Fix.** An error passes unless it is addressed to the client whose segment it quotes. The censor cannot see what becomes of such a one beyond the tap.

**Test.** `DecoySide.ARefusalToAnotherHostFaresAlikeOnEveryFlow`, which replaces a test that demanded the drop.
