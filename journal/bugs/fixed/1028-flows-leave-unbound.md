# Bug 1028: with an IPv4 `OutboundBindAddress`, flows left by IPv6

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** All 15 flows came from an unbound address on another link.

**Cause.** A flow was bound only if Tor had named an address of its family, and the client prefers IPv6.

**Fix.** If Tor names any address, flows leave only from those that it names.

**Cost.** To use both families, such a user must name an address of each.

**Test.** `test_no_flow_leaves_from_another_address_than_tors`.
