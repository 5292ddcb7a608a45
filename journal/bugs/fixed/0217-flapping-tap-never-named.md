# Bug 217: a tap that answered for a moment each second was never named

**Found** by an independent tester (a model) that tried to break the fix of bug 184, which caused it.

**Showed** as a route group that stayed plain, while `status` named the tap in 0 of 169 looks. Before that fix it was 146.

**Cause.** One timely answer began the second of grace anew.

**Fix.** Lateness adds up, and is forgiven at a quarter of that pace. The tap is named while it is late and the sum has reached a second.

**Test.** `StallTest.ATapThatAnswersOnlyNowAndThenIsNamed`.
