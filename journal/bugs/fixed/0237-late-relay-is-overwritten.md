# Bug 237: a relay that answered late lost what it had given users

**Found** by an independent tester (a model) that tested the operator's tools, in the fix of bug 195.

**Showed** as a user who got only `unknown_profile`, after a relay had stalled for the first 3 s of the `apply` that followed `recover --from`. That
exited with 0.

**Cause.** A change visits the nodes twice. The first visit took in a given-up branch, and missed the relay; the second overwrote it.

**Fix.** Nothing is sent to a relay whose state is given up and not yet struck off, judged by the answer that the order quotes. `export` refuses such
a relay too, since copying its folder would do the same.

**Cost.** That command exits with 1, and a second `apply` is needed. The taps lack the other branch's decoys until then.

**Test.** `tests/operator/test_branches.py`: `test_a_given_up_relay_that_answers_late_is_not_overwritten`.
