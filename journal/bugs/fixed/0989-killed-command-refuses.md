# Bug 989: a killed command refused to run again

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** for `key rotate`, `relay swap`, `relay add` and `decoy add-batch`, killed after they had saved. The nodes stayed `outdated`.

**Cause.** Each judged by the folder alone that its work was done, or by the nodes that it could not begin.

**Fix.** An addition that is in the folder already, with the same settings, is sent if the state or a node lacks it. A rotation goes on while a relay hands out the older key. A swap first brings an outdated spare up to date.

**Test.** `tests/operator/test_killed_commands.py`: `test_an_addition_that_is_killed_finishes_when_it_is_run_again`, `test_a_rotation_that_is_killed_behind_its_bundle_finishes_when_it_is_run_again`; `tests/lab/test_relay_swap.py`.
