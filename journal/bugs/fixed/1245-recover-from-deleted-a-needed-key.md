# Bug 1245: `recover --from` deleted a node key that its advice needed

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** when this folder had added a relay that the chosen state lacked. Once that was listed again, `apply` and `export` each asked for the other.

**Cause.** The fix of bug 1044 waits to hear such a relay, but `recover` deleted the key of every unlisted node.

**Fix.** `recover` keeps the key of an unlisted relay that is yet to be heard. `apply --give-up` deletes it.

**Test.** `tests/operator/test_in_force.py`: `test_recover_from_keeps_a_relays_key_until_that_is_given_up`.
