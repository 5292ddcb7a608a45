# Bug 5317: `roll` could not restart the nodes after `key replace-backplane`

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** It restarted one relay, which then heard no tap, and every run stopped there.

**Cause.** A node with the new key is deaf until the others have it too.

**Fix.** In a stopped station, health is not asked for while a node that has yet to restart says that a change awaits that. After the last, it is asked of all.

**Cost.** A bad upgrade that rides on such a restart is noticed only at the end, unless it cuts the uplink or the node stays down.

**Test.** `Roll.GivesAStoppedStationItsNewBackplaneKey`.
