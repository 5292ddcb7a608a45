# Bug 239: renaming a live link port made the daemon cut the link

**Found by** an independent tester (a model) that tested the operator's tools. It came with the fix of [bug 188](0188-port-made-anew.md).

**How it showed.** After `ip link set west name ens1f0` the daemon said that `west` had no carrier, and took the other port down for good. Both still had their carriers and the data path.

**Cause.** The daemon knew its ports by name alone, and took a name that it could not find for a port that was gone.

**Fix.** The interface that has the data path is the port, whatever it is called. `Device` follows its index for as long as the kernel keeps that in the device map, and goes by the
fleet file's name only to find a port that has none. So link state, the MTU and the drop counts go on too, and two ports may swap their names. To mend `LinkState` alone would have left
a renamed port unkept, with a 503 on `/health`.

**What is left.** The next daemon goes by the fleet file, and refuses to start if a name is missing. The running one logs the new name.

**Cost.** One more system call for each question to a port.

**Test.** `test_a_port_that_is_renamed_is_still_the_port` in `tests/lab/test_tap.py`.
