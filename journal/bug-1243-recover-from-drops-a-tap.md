# Bug 1243: `recover --from` can drop a tap that is in use

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** when a tap was added while the relay was down, and a restore then chose that relay's state. Routes moved, and the decoy was heard on 38 of 110 flows.

**Cause.** `recover` puts the chosen fleet in force, so no later change sees the tap go.

**Fixed in part.** A tap of this folder stays listed if its id is above any that the chosen branch has had, since that branch cannot have removed it.
In four runs of the tester's case the tap stayed. Its checker flagged 1 of 125 flows in the first, which was not traced, and none of 358 in the others.

**Cost.** Such a tap needs `tap remove` if it is not wanted.

**Open** where the chosen branch has reached that id too, or only the other folder lists the tap. To tell an added tap from a stolen one there, the state must name removed nodes, as for [bug 1156](bug-1156-two-branches-undo-a-removal.md).

**Test.** `tests/operator/test_in_force.py`: `test_recover_from_drops_no_tap_that_may_be_in_use`. Its second case is expected to fail.
