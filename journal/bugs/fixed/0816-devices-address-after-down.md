# Bug 816: the device's address left after `down`

**Found** in a [trial](../../runs/whole-device-trial.md) by a model. A connected UDP socket went on sending from `fd72:6566:7261::1`.

**Cause.** IPv6 does not check that a socket's source still exists. `down` aborted only TCP, and did so while new sockets could still get the address.

**Fix.** `down` aborts connected UDP sockets too, after the device has gone and before the filter goes.

**Test.** `test_a_connected_socket_does_not_show_the_devices_address_after_down`.
