# Bug 6029: a client that ended with its device told no relay

**Found by** a tester (a model), in 0.6.0.

**How it showed.** The destination had no reset 60 s after the device was removed.

**Cause.** The removal stopped the loop at once.

**Fix.** It takes its leave, as at any stop.

**Cost.** The client ends up to 3 s later.

**Test.** `test_device_parent.py`: `test_a_client_whose_device_is_removed_tells_its_relay`
