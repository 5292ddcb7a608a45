# Bug 136: the guide's change of persona locked users out

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as `unknown_profile` for every user who had been idle, for good, after the profiles were replaced by hand.

**Cause.** Only `decoy add` kept earlier profiles.

**Fix.** Every change compares each decoy's profile with the one in the last state, and lists a replaced one as earlier. `decoy add` no longer has
code of its own for that.

**Test.** `tests/operator/test_refractctl.py`: `test_a_relay_still_reads_a_profile_that_was_replaced`.
