# Bug 1603: a tap that was catching up dropped ordinary flows that cross it the other way

**Found by** a tester (a model) that tried to break the taps' fixes.

**How it showed.** A connection to a listed site on the clients' side stalled while the tap was not ready.

**Cause.** b48f07d9 took such a site's packets for a sign of swapped cables.

**Fix.** That commit is undone.

**Test.** None of its own. The tap's input is that of `Reversed.NorWhileTheTapCatchesUp`, which is strictly expected to fail.
