# Bug 983: a stolen node's key was given to its replacement

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when a node was replaced under the same name, by hand or before a restore. A copy of the stolen folder could stop the replacement.

**Cause.** Only `add` and `remove` deleted a node key. `recover` compared ids with whichever address it had tried last.

**Fix.** One rule, in every change and in `recover`: a key stays only if the old and the new fleet list its node with the same id and address, or the node still answers to it.
`export` also makes a new key for a node that says it has another, since the folder's may be one that was replaced.

A new key at every export of a silent node would be simpler. It lost because a second export would lock the first one's machine out.

**Cost.** A node that is down while it gets a new id or address takes no orders until it is exported again.

**Test.** `tests/operator/test_in_force.py`: `test_a_replacement_does_not_get_a_stolen_nodes_key`, `test_a_restore_does_not_bring_back_a_node_key_that_was_replaced`.
