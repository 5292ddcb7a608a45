# Bug 1040: `relay swap` drains a sound relay for a spare that cannot serve (partly open)

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the spare did not hear one of two taps, or its uplink was dead. No page came after the swap.

**Cause.** The swap asked only for `ready`. A relay is ready once it hears any tap, but takes a flow over only if it hears the whole route group. An idle one never tries its uplink.

**Fix.** The old relay is drained only once the spare hears as many taps.

**Open.** The dead uplink. The relay would have to try it on an order, which is a new message of the control channel. That was not tried. `refractctl resume OLD` undoes the swap.

**Test.** `tests/lab/test_status_advice.py`: `test_a_spare_that_misses_a_tap_takes_nothing_over_and_the_tap_is_not_blamed`, and `test_a_spare_whose_uplink_is_dead_takes_nothing_over`, which is expected to fail.
