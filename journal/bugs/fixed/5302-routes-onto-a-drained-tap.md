# Bug 5302: `roll --routes` put routes back on a tap that the operator had drained

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** The roll exited with 0, and 0 of 4 pages came.

**Cause.** Every tap's turn ended with its routes on.

**Fix.** Routes go only onto a tap that is in service. The roll says that a drained tap's routes stay off.

**Test.** `Roll.LeavesTheRoutesOffATapThatTheOperatorHasDrained`.
