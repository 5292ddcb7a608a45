# Bug 985: a restore took a live setting off every node

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when `fleet.toml` was edited by hand before the first `export`. After `recover` and `apply`, users reached a port that had been closed.

**Cause.** `export` wrote the edited file beside a state that described the one before, and `recover` went by the state.

**Fix.** `export` first saves the folder's edits as a change, under the rules of any other, though it sends nothing.
For nodes that 0.5.0 exported so, `recover` keeps an edit that both the folder and a node have. If only a node has it, `recover` says so and takes nothing, since no state vouches for that file and the node may be a thief's.

**Cost.** `export` may sign a new bundle.

**Test.** `tests/operator/test_in_force.py`: `test_a_restore_keeps_an_edit_that_the_nodes_run`.
