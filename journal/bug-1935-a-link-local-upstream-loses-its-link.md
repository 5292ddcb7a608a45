# Bug 1935: a DNS service with a link-local upstream finds no direct site (open)

**Found by** a tester (a model), in the fix of [bug 1127](bug-1127-a-local-dns-service-hides-direct-sites.md).

**How it shows.** In whole-device mode, with dnsmasq and `--server=fe80::53%wan`, a direct site by name gives "Host unreachable". With an IPv4 upstream beside it, 3 of 4 tries do.

**Cause.** The query that reaches the device shows the server's address but not its link, so the client cannot connect there.

**Not fixed.** The untried lead is to take the link of the query's source address.

**Test,** expected to fail: `test_the_device_reaches_a_direct_site_by_name[127.0.0.1-fe80::53%wan]`.
