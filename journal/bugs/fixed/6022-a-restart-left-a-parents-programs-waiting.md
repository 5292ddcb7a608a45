# Bug 6022: a restart left the programs of a parent's device waiting

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A client was killed, and started again on the same device. Programs that only read never had an error.

**Cause.** Only the dead client knew their sequence numbers.

**Fix.** A new client lists the sockets that have one of the device's addresses, by sock_diag, and sends each a SYN. The challenge ACK draws a reset with the right number. It tries five times, since kernels limit such ACKs.

**Cost.** Where sock_diag is forbidden, as for an Android app, nothing changes. The manual says so.

**Test.** `test_device_parent.py`: `test_a_new_client_resets_the_programs_of_a_killed_one`
