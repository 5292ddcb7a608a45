# Bug 393: flows that were reset waited for room

**Found by** an independent tester (a model) that tried to break the fix of [bug 378](0378-unsent-bytes-were-counted.md), which caused it.

**How it showed.** After a burst of resets the client held the dead sockets for 30 s. With the fix it holds none.

**Cause.** A flow that has heard of its connection's end plays its closing steps. A failed socket now stays full, so their first write blocked the flow, and nothing was left to wake it.

**Fix.** A flow that is both closed and blocked ends, in whichever order it learns the two.

**Test.** `ClientTest.AFlowThatWasResetDoesNotWaitForRoomInItsSocket`.
