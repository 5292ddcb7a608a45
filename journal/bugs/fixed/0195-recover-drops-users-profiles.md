# Bug 195: `recover --from` dropped profiles that users held

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** as a user who got only `unknown_profile`, after commands that all exited with 0.

**Cause.** Giving up a branch guarded only the station key.

**Fix.** The state notes which states were given up. Any change that meets a relay in one of them first takes in its profiles, its decoys and its
opt-outs, checked against that relay's signed state. Fetching them in `recover` would miss a relay that is down, which the next `apply` would overwrite.

**Cost.** A decoy that the chosen branch had removed comes back, and is named; remove it again. One that the station's persona cannot play is
given up, and named. A relay that is removed, or exported anew, before any change has met it takes its profiles with it.

**Test.** `tests/operator/test_branches.py`: `test_what_a_relay_gave_users_outlives_its_branch`.
