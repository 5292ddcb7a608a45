# Bug 34: a tap can add more than 50 µs at p99

**Found** by the project's own `./run bench tap`.

**Showed** as 53.8 µs in one run, and 54 to 60 in single rounds, at 40 Gbps on virtual machines. No physical card has been tried.

**Cause.** Not shown. [tap-delay.md](../../decisions/tap-delay.md) suspects that the host stalls a lane.

**Open.** `./run bench tap` used to exit 0 on this miss, and now exits 1.

**Test.** `test_a_tap_adds_under_50_us_at_p99` in `tests/lab/test_lateness.py` measures one lane at a light load, so its mark is not strict. It is **weak evidence either way**:
on a busy machine its three rounds gave -67, -20 and 289 µs.
