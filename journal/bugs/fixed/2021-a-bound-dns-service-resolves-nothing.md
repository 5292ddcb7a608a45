# Bug 2021: a DNS service that binds a link resolves nothing

**Found by** a tester (a model), on the running programs.

**How it shows.** In whole-device mode with ConnMan, or NetworkManager's dnsmasq, no name resolves on a network with only IPv4 name servers. Nothing leaks.

**Cause.** By reading, both bind their upstream sockets to the link. No route leads such a query into the device, and the filter refuses it.

**Fix.** Any query to port 53 that would leave by a link is copied into the device, in both families, as [those for a link-local server](1543-link-local-name-server.md) were.

**Cost.** It needs `CONFIG_NFT_DUP_IPV4`. ConnMan itself was not run.

**Tests.** `test_a_query_that_is_bound_to_a_link_reaches_the_device`, and by UDP and TCP `test_a_query_that_is_bound_to_its_link_is_answered`.
