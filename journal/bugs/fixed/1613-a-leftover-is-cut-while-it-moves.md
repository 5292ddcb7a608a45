# Bug 1613: a relay dropped an upload that a slow server was still reading

**Found by** a tester (a model) that tried to break the tunnel's fixes.

**How it showed.** After 15 minutes, in one run.

**Cause.** The deadline of a `Leftover` never moved.

**Fix.** It runs from the last progress.

**Test.** `AbsenceTest.SoDoesASlowOneWhoseClientTookTheRelayForDead`.
