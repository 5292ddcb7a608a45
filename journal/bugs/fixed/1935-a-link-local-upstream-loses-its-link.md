# Bug 1935: a DNS service with a link-local upstream found no direct site

**Found by** a tester (a model), in the fix of [bug 1127](1127-a-local-dns-service-hides-direct-sites.md).

**How it showed.** In whole-device mode, with dnsmasq and `--server=fe80::53%wan`, a direct site by name gave "Host unreachable". With an IPv4 upstream beside it, 3 of 4 tries did.

**Cause.** The query that reaches the device shows the server's address but not its link, so the client cannot connect there.

**Fix.** The client takes the link that has the query's source address. The kernel chose that source for the server's link.

**Cost.** The client lists the machine's addresses for each query to a link-local server.
If two links have that same address, it asks on neither, since a guess could show the name to the wrong network. [Bug 1543](1543-link-local-name-server.md) has a like limit.

**Test.** `test_the_device_reaches_a_direct_site_by_name[127.0.0.1-fe80::53%wan]`.
