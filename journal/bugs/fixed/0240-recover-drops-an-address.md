# Bug 240: `recover --from` gave up a decoy's new address

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** as a user who was locked out after commands that all exited with 0: no tap listed the address in the user's bundle.

**Cause.** Of a decoy that both branches had, only the profiles were taken in.

**Fix.** Its addresses are taken in too, after the chosen branch's, and each is named.

**Cost.** An address that the chosen branch had dropped comes back; drop it again.
For its port, and one that is unlisted, see [bug 247](0247-chosen-branch-wins-a-shared-decoy.md).

**Test.** `tests/operator/test_branches.py`: `test_an_address_that_a_relay_gave_users_outlives_its_branch`.
