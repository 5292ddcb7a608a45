# Bug 991: a relay that takes no orders did not load a copied batch

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when `pools/` was copied into its folder. Only SIGHUP made it reload.

**Cause.** The daemon watched three files and the folder `keys/`. So it also missed a profile or a key that was overwritten in place.

**Fix.** It watches the listed profiles too, and every file of `keys/` and `pools/`.

**Cost.** The main thread looks at each of those files twice a second. That is not timed.

**Test.** `tests/operator/test_pools.py`: `test_a_relay_loads_a_batch_and_a_profile_that_are_copied_in`.
