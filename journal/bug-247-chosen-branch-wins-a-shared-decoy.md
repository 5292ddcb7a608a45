# Bug 247: after `recover --from`, the chosen branch wins a decoy that both have

**Open.** Found by a model, by reading, while it fixed bug 240.

**Shows** in the test below: one folder has unlisted a decoy, and a relay of the other still gives it to users. After `recover --from` the first and `apply`, it is unlisted everywhere.
A port that differs is likewise the chosen branch's. Users who have no other working decoy are locked out.

**Cause.** The take-in adds decoys, addresses, profiles and opt-outs, and changes no setting of a decoy that the folder has.

**Not tried yet.** The take-in could list such a decoy again. Two ports need a decoy that has two, which the bundle cannot say.
By the same reading, a relay of the given-up branch that is removed, or exported while it does not answer, takes its profiles with it.

**Test.** `test_a_decoy_that_a_relay_gave_users_is_not_left_unlisted`, a strict expected failure.
