# Bug 5207: a `chdir` moved the state, and renewed the cap

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A program named a relative state folder, and then changed its own. A second state folder appeared, and the next run counted none of the day's bytes.

**Cause and fix.** `StateFolder` kept the path as given. It now makes it absolute. That costs nothing.

**Test.** `StaysWhereItWasOpenedWhenTheProgramChangesItsFolder`
