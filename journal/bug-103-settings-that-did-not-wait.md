# Bug 103: peers did not wait for a node's restart

**Found** by three independent testers (models), and in part by a reviewer (a model).

**Showed** as streams that froze and were reset after `set RELAY shards 1`, which is said to wait for a restart. By reading, a new `id`, `address` or
`port` did the same, and taps took a new backplane key at once.

**Cause.** A node kept its own running settings, but its peers read the new ones from the fleet file.

**Fix.** A tap keeps a relay's shards listed while they ping along with its first. It keeps its backplane key until it restarts, as relays do. A peer
cannot tell when a node has moved, so a new id, address or port is refused until that node is drained or stopped. `status` names a node that needs a
restart.

**Still open:** a tap that starts empty between the change and the relay's restart has only the fleet file, and does not hear the dropped shards.
Listing all 64 shards of every relay does not fit a tap's 4,096 peers. A second key for the running count would be refused by 0.3.0 nodes, and would
need a later command to clear it.

**Test.** `tests/lab/test_operations.py`: `test_taps_keep_a_relays_shards_until_it_restarts`, `test_a_node_in_use_is_not_moved`,
`test_the_backplane_key_can_be_replaced`. The open part is the expected failure
`test_an_empty_tap_hears_the_shards_that_a_relay_keeps_until_it_restarts` in `tests/lab/test_changes.py`.
