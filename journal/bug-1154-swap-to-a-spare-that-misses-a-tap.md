# Bug 1154: `relay swap` drained a sound relay for a spare that could not serve

**Found** by a tester (a model), by reading.

**Showed** with the spare cut off from one of two taps.

**Cause.** A relay is ready once it hears any tap, but takes a flow over only if it hears the whole route group.

**Fix.** The old relay is drained only once the spare hears as many taps.

**Test.** `tests/lab/test_status_advice.py`: `test_a_spare_that_misses_a_tap_takes_nothing_over_and_the_tap_is_not_blamed`.
