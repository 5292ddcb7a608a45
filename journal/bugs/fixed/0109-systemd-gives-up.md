# Bug 109: systemd gave up on a node after five failed starts

**Found** by an independent tester (a model), by reading.

**Showed** in the units: with `RestartSec=1`, the default limit of five starts in 10 s ends the restarts.

**Cause.** No `StartLimitIntervalSec`.

**Fix.** It is 0. The units have still not run under a real systemd.

**Test.** `tests/operator/test_refractctl.py`: `test_systemd_never_gives_up_on_a_node`, which reads the units.
