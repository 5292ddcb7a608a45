# Bug 1631: `recover` replaces a running station's sound backplane key

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** when 0.5.0 had replaced the key after the backup, and the restored folder had one unsent change. `recover` made a third key, and the first relay to restart heard no tap.

**Cause.** 0.5.0 noted no replaced keys, so the fix of [bug 1156](1156-two-branches-undo-a-removal.md) took both for live.

**Fix.** The key of the folder's own branch counts only if that notes a replacement, or descends from the chosen state. A shared earlier state's key does not count once a branch has another.

**Cost.** A key that 0.5.0 made in a restored folder, and that reached no node, is given up with a warning. Two branches of 0.5.0 whose nodes hold different keys still get a third, if no shared state is left.

**Test.** `tests/operator/test_branches.py`: `test_an_unsent_change_does_not_cost_the_nodes_their_backplane_key`.
