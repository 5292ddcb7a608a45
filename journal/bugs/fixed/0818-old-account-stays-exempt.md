# Bug 818: the old account stayed exempt

**Found** in a [trial](../../runs/whole-device-trial.md) by a model. After `block` under a new account, neither account could send. After a reload the old one went direct, and the new one still could not.

**Cause.** Only the plain filter was written anew. The second filter, a routing rule and the device kept the old number.

**Fix.** If any of them names another account, `block` removes all three and makes them again, behind the plain filter. That ends a client of the old account.

**Test.** `test_a_new_account_takes_the_place_of_the_old_one`.
