# Bug 1040: `relay swap` drains a sound relay for a spare that cannot serve

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the spare did not hear one of two taps, or its uplink was dead. No page came after the swap.

**Cause.** The swap asked only for `ready`. A relay is ready once it hears any tap, but takes a flow over only if it hears the whole route group. An idle one never tries its uplink.

**Fix.** The old relay is drained only once the spare hears as many taps.

Before the spare gets any user, the swap orders it to try its uplink and resolver on the decoys, with the check that its shards have anyway.

**What failed.** To try the old relay too, and go on if both fail, as under a ban of their host. The trial itself then made both relays take their uplinks for dead.

**Cost.** Each of the spare's shards connects to up to three decoys. A dead uplink takes 6 s to refuse. A spare of 0.5.0 is not tried. If all decoys ban the host, use `resume` and `drain`.

**Tests.** `tests/lab/test_status_advice.py`: `test_a_spare_that_misses_a_tap_takes_nothing_over_and_the_tap_is_not_blamed`, `test_a_spare_whose_uplink_is_dead_takes_nothing_over`.
