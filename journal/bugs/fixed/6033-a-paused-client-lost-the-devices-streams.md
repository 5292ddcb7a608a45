# Bug 6033: a paused client lost the device's streams

**Found by** a tester (a model), in 0.6.0.

**How it showed.** After a pause of 200 s, the device's idle stream was reset, and the proxy's went on.

**Cause.** The listener's probes reach the program only through the client, and were given up after two minutes.

**Fix.** As for bug 6024.

**Cost.** None known. A program's own kernel answers a probe for a closed socket with a reset.

**Test.** `test_device_parent.py`: `test_a_new_client_resets_the_programs_of_a_killed_one` reads the socket's settings
