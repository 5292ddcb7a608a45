# Bug 148: a relay without a node key lost its flows in a short stall

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** after `refractctl status` had run 4,096 times against such a relay: five stalls of 0.3 s then cost it over 50 flows.

**Cause.** It listened on its control port, so that its kernel would answer the taps' probes, but never accepted. Each caller stayed in the queue for good, and a full queue answers no probe.

**Fix.** It runs the same HTTP server as a relay with a key, with no routes. `refractctl` now hears at once that the relay takes no orders, and says so.

**Cost.** Three idle threads.

**Test.** `tests/lab/test_keyless_relay.py`.
