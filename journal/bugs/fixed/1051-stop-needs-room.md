# Bug 1051: `stop` stops no node whose disk is full

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as a new user who was served after `refractctl stop`, which named the nodes and exited with 1. `drain` fails likewise.

**Cause.** An order takes effect only through the node's files.

**Fix.** If a node cannot write a change of only the fleet file, the state and the switch, it runs from them in memory, and tries to store them twice a second. A fleet file that is copied there meanwhile wins.
The command still exits with 1, and says that a restart would undo the order until then.

**What lost,** on paper. A reserve file to delete at need. It does not help a disk that has turned read-only, and a log can take the room first.

**Cost.** A drain still fails if the node also lacks a bundle or a profile that it cannot write. A stop never needs those.

**Test.** `tests/operator/test_running.py`: `test_a_node_that_cannot_write_takes_a_stop`.
