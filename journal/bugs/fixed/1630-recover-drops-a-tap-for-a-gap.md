# Bug 1630: `recover` drops a tap that nobody removed

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** when, under 0.5.0, a tap was added after the backup, and the restored folder added and removed a relay without reaching a node.

**Cause.** The fix of [bug 1156](1156-two-branches-undo-a-removal.md) read a gap among one branch's ids as the removal of whichever node has that id elsewhere.

**Fix.** A gap removes a tap of the chosen branch only if a state from before the branches parted had given that id out. Otherwise the tap stays, and `recover` warns.

**Cost.** If 0.5.0 did remove that tap in the other branch, and no such state is left, the operator must remove it again. For any other node a gap still counts as a removal.

**Tests.** `tests/operator/test_branches.py`: `test_a_gap_among_another_branchs_ids_drops_no_tap`, `test_a_backup_shows_what_a_branch_that_noted_nothing_has_revoked`.
