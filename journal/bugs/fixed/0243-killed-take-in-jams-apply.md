# Bug 243: an `apply` that was killed after `recover --from` failed when run again

**Found** by an independent tester (a model) that tested the operator's tools, in the fixes of bugs 90 and 195.

**Showed** as "never probed" from every later `apply`, for a profile that 0.3.0 had listed.

**Cause.** The fleet file had the decoy that was taken in, and the state did not have its profile yet. The second run saw the table, and so did not
note that users have that profile.

**Fix.** The profile and the survey's record are taken in whenever the table names the relay's profile and the state has none for that site.
That alone failed: `apply` had a check of its own, against the state on disk. It now checks what was taken in as well.

**Cost.** The second run needs an answer from that relay, as the first did. Without one, `decoy remove` clears the refusal.

**Test.** `tests/operator/test_killed_commands.py`: `test_taking_in_a_branch_finishes_after_a_kill`.
