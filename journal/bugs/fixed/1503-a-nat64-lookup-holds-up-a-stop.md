# Bug 1503: the search for a NAT64 held up a stop

**Found by** a developer (a model), by reading.

**How it showed.** With only IPv6 and a silent resolver, the client outlived SIGTERM for as long as the resolver tried.

**Cause.** It still used Asio's own lookup, as direct streams did in bug 908.

**Fix.** It uses the same lookup as they do.

**Test.** `test_a_silent_resolver_holds_up_no_stop_with_only_ipv6`.
