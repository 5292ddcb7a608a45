# Bug 1340: after a restore, a stolen relay was sent every new key

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** with a backup from before the theft, a replacement of the same name, and a stolen machine that still answered. At another address, the replacement got the stolen node key.

**Cause.** A node key stayed if any machine answered to it.

**Fix.** Where `recover` finds a node under another id or address, its key stays only if it holds a state that lists it so. No thief was sent one, and no node can make one.

**Cost.** A node that had not heard of its move must be exported again.

**Test.** `test_a_restore_does_not_take_a_thief_who_answers_for_the_replacement`.
