# Bug 970: a tap that had been left out was ready too soon

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** A relay was added while one of three taps was cut off. The tap was ready 1.3 s after its return, and decoys were heard on 2 to 14 flows in each of five runs.

**Cause.** It ended its fence once every shard in its own fleet file said that it had never been left out. That file lacked the new relay, and nothing showed that it was stale.

**Fix.** It ended with the [removal of leases](../../decisions/no-leases.md), which has the cost. The same trust in its own list reached a tap that starts empty: [bug 1130](1130-old-disk-lacks-a-relay.md).

**Test.** `SilentTap.ReturnsToAFleetWithARelayThatItHasMissed`, and `HandoffTest.NoFlowIsClaimedWithoutTheWatchOfASlowTap` for the relay's side.
