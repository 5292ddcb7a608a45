# Bug 1053: `status` advised removing a sound tap

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when one relay heard no tap. Every tap then had the advice to run `tap remove`, while pages loaded.

**Cause.** One relay's word was enough.

**Fix.** If the tap answers and another relay hears it, `status` points at the relay that does not.

**Test.** `tests/lab/test_status_advice.py`: `test_a_spare_that_misses_a_tap_takes_nothing_over_and_the_tap_is_not_blamed`.
