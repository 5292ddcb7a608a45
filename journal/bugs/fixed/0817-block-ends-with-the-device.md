# Bug 817: the block did not outlive the device and a reload

**Found** in a [trial](../../runs/whole-device-trial.md) by a model. After `ip link delete refract0` and a reload of the firewall, names and connections left in clear.

**Cause.** The process that holds the second filter took the loss of the device for `down`.

**Fix.** It stays until both the device and the routing rules are gone.

**Test.** `test_the_block_outlives_the_loss_of_the_device_and_a_reload`.
