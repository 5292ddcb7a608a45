# Bug 6094: `drain` does not get a roll past a node that stayed down

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** A relay stayed down after the command. After `drain`, each roll ran the command on it again and stopped there. `relay remove` works.

**Cause.** A drain keeps the entry in `Note::restarting`, so the node is due.

**Fix.** A node that the command has left down is not due again while the drain is the operator's own. The note's entry stays, and with it the guard against `resume`.

**Cost.** A node that the operator had drained before the roll gets the same command only once, if that leaves it down. The roll names it at its end.

**Test.** `Roll.GoesPastANodeThatStayedDownOnceTheOperatorHasDrainedIt`
