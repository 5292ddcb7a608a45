# Bug 103: peers did not wait for a node's restart

**Found** by three independent testers (models), and in part by a reviewer (a model).

**Showed** as streams that froze and were reset after `set RELAY shards 1`, which is said to wait for a restart. By reading, a new `id`, `address` or
`port` did the same, and taps took a new backplane key at once.

**Cause.** A node kept its own running settings, but its peers read the new ones from the fleet file.

**Fix.** A tap lists as many of a relay's shards as the relay's pings say that it runs. It keeps its backplane key until it restarts, as relays do. A peer
cannot tell when a node has moved, so a new id, address or port is refused until that node is drained or stopped. `status` names a node that needs a
restart.

At first a tap kept the shards that it had lately heard, so one that started empty between the change and the relay's restart missed the dropped ones,
and could be ready without their flows. Listing all 64 shards of every relay does not fit a tap's 4,096 peers, and a second key in the fleet file would be
refused by 0.3.0 nodes. The count fits in six spare bits of the ping. Such a tap is ready up to half a second later.

**Test.** `tests/lab/test_operations.py`: `test_taps_keep_a_relays_shards_until_it_restarts`, `test_a_node_in_use_is_not_moved`,
`test_the_backplane_key_can_be_replaced`. Also
`test_an_empty_tap_hears_the_shards_that_a_relay_keeps_until_it_restarts` in `tests/lab/test_changes.py`, and `Readiness.AWipedTapWaitsForTheShardsThatARelayKeepsUntilItRestarts`.
