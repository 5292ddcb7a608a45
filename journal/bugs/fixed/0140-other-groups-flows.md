# Bug 140: a restarted tap was sent every other route group's flows

**Found by** an independent tester (a model). The tap's table filled with flows that could never cross it, and it stayed dark.

**Cause.** Taps copied their whole tables, without a look at the receiver's `clients`.

**Fix.** A tap is sent only the flows that it can carry. It costs nothing.

**Test.** `Readiness.AWipedTapIsSentOnlyTheFlowsThatItCanCarry`.
