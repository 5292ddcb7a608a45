# Bug 1051: `stop` stops no node whose disk is full (open)

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as a new user who was served after `refractctl stop`, which named the nodes and exited with 1. `drain` fails likewise.

**Cause.** An order takes effect only through the node's files.

**Why it stays open.** There was no time to try a fix. The daemon would have to hold the stop in memory, report it, and write it once there is room. Until then, free some space, or stop the relays' daemons.

**Test.** `tests/operator/test_running.py`: `test_a_node_that_cannot_write_takes_a_stop`, which is expected to fail.
