# Bug 178: removing a relay that had restarted ended a wiped tap's wait

**Found** by an independent tester (a model) that tried to break the fix of bug 175.

**Showed** when a lone tap and its users' relay restarted together, and the operator removed the relay that `status` named. The decoy was heard on 89 of 539 flows.

**Cause.** An unlisted relay counted as done once it had told its flows. One that has restarted tells none, and says that it lacks some.

**Fix.** It is done only if it has told them all.

**Test.** `LoneTap.SoAreThoseOfOneThatHasRestartedAndIsThenUnlisted`.
