# Bug 376: a relay that started without a node key could not take one

**Found** by an independent tester (a model) of the operator's tools.

**Showed** as a relay that stayed `down` after its key was copied in, and logged "Address already in use". It could not be drained for the restart that cured it.

**Cause.** A relay with no key listens on its control port all the same, for the taps' probes. `run_relay` held that listener for good, so `Orders` could not bind.

**Fix.** `Orders` owns both listeners, and closes the keyless one once it has read a key.

**Cost.** The port is closed for a moment between the two, as it is when one key replaces another.

**Test.** `tests/operator/test_running.py`: `test_a_relay_that_started_without_a_node_key_takes_one`.
