# Bug 976: a relay ignored routing rules by source

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** The backplane's route lay in a table that `ip rule add from ADDRESS` chose. The relay sent its pings by the uplink and was never ready, and `--check` blamed the uplink's MTU.

**Cause.** It looked routes up with no source, and then tied its datagrams to that route's port.

**Fix.** Shards and `--check` name the relay's address in the question. Such a table often holds a default route, so the rule against a wider route would not keep users' packets off the uplink while the port is down.
So a route from another table, by another port, does not replace it either.

**Cost.** To move the backplane to another port and out of its table at once takes a restart.

**Tests.** `BackplaneSocket.FollowsARoutingRuleForItsSource` and `NextHop.StaysOffTheUplinkWhenARulesTableLosesItsRoute`.
