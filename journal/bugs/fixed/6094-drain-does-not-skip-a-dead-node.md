# Bug 6094: `drain` does not get a roll past a node that stayed down (open)

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** A relay stayed down after the command. After `drain`, each roll ran the command on it again and stopped there. `relay remove` works.

**Cause.** A drain keeps the entry in `Note::restarting`, so the node is due.

**Fix.** None yet. Erasing that entry would also lift the guard against `resume` while the command runs, so it needs the roll's lock. Bug 6096 has the same guard.

**Cost.** None.

**Test.** `Roll.GoesPastANodeThatStayedDownOnceTheOperatorHasDrainedIt`, an expected failure
