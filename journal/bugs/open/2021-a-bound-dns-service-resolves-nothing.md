# Bug 2021: a DNS service that binds a link resolves nothing (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** In whole-device mode with ConnMan, or NetworkManager's dnsmasq, no name resolves on a network with only IPv4 name servers. Nothing leaks.

**Cause.** By reading, both bind their upstream sockets to the link. No route leads such a query into the device, and the filter refuses it.

**Not fixed.** No fix was tried. The lead is to copy such queries into the device, as the fix of bug 1543 does for link-local servers.

**Test,** expected to fail: `test_a_query_that_is_bound_to_a_link_reaches_the_device[wan]`.
