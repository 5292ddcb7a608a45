# Bug 1243: `recover --from` can drop a tap that is in use

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** when a tap was added while the relay was down, and a restore then chose that relay's state. Routes moved, and the decoy was heard on 38 of 110 flows.

**Cause.** `recover` puts the chosen fleet in force, so no later change sees the tap go.

**What failed.** To keep only this folder's taps with ids that the chosen branch had never reached. That missed another folder's tap, and one whose id both branches had reached.

**Fix.** The state now names removed nodes ([bug 1156](1156-two-branches-undo-a-removal.md)), so an added tap can be told from a stolen one. `recover` lists the taps of all branches, less those that any has removed.
The folder's own unsent changes are a branch too, with or without `--from`. A tap whose id has gone to another node gets a new one, and its group stays plain until it has started anew.

**Cost.** Such a tap needs `tap remove` if it is not wanted. Two machines that were given one name in two folders cannot both be listed, and look like one that moved. `recover` names the other address.

**Tests.** `tests/operator/test_in_force.py`: `test_recover_from_drops_no_tap_that_may_be_in_use`, `test_recover_keeps_a_tap_out_that_either_folder_removed`.

The tester's checker now and then flagged one flow in a hundred. That was a plain flow which began before the decoy's capture did, so its first packets passed for a relay's. Counting only flows that both captures hold whole, none of 513 was flagged in four runs.
