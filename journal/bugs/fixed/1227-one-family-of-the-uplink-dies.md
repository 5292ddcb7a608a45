# Bug 1227: a relay does not notice that one family of its uplink is dead

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 930.

**How it showed.** A relay lost IPv4 toward the internet and kept IPv6. A chat with an IPv4 site had neither a byte nor an error a minute later.

**Cause.** There is one verdict on the way out, and an answer in either family makes it good.

**Fix.** While the way out works as a whole, each family has a verdict of its own, by the same rules: from dials, from bytes, and from the decoys' addresses in that family.
A stream depends on its socket's family. A dial or an association depends on IPv4, unless all its addresses are of IPv6. A dial with both goes on while the other may still answer.
As with a [dead resolver](0932-a-dead-resolver-refused-everything.md), taps prefer other relays, and a tunnel that needs the family moves once in 2 minutes.

Many relays never had IPv6. A family with no route that has never carried a byte is not tested. IPv6 with a route that has never led anywhere gives SOCKS 1, but moves nobody and is not on `/health`.

| What lost, on paper | Why |
|---|---|
| Only the two verdicts, with none on the whole | If no decoy has IPv6, an IPv6 stream would miss a total outage |
| Moving the tunnel at every such dial | If all relays lack IPv6, a browser that tries both families would lose its tunnel again and again |

**Cost.** A failed dial, or 20 s of quiet, in a little-used family now has a busy shard probe the decoys too, at most once a second. If every decoy's IPv6 address is stale, a relay that has used IPv6 reports it lost until an IPv6 dial succeeds.
A family in which no decoy has an address cannot be tested.

**Tests.** `TwoFamilies.*`, and `test_users_leave_a_relay_whose_uplink_is_dead_and_it_comes_back`.
