# Bug 1543: the whole device could not serve a link-local name server

**Found by** a [newcomer's trial](../../runs/newcomer-trial.md) (a model) before 0.5.0. It was then written down as a limit, with no number.

**How it shows.** With only `nameserver fe80::53%eth0`, no name resolves after `refract-device up`. Nothing leaks, and `up` says what to put in its place.

**Cause.** Such a query is bound to its interface, so no route can take it into the device, and the filter refuses it.

**Fix.** The filter sends a copy of the query into the device, which no socket binds. The query itself is turned to `lo` and dropped there, since a drop on the way out is an error for the program.
The socket takes only what comes in on its own link. A packet that the machine sends to its own address counts as such, so the answer is copied too.
NAT would have needed a listener in the client on every link, and connection tracking.

**Cost.** It needs `CONFIG_NFT_DUP_IPV6`; without that, `up` gives its old advice. If two links share one link-local address, only one is served.

**Test.** `test_a_query_that_is_bound_to_its_link_is_answered`, by UDP and TCP. `test_no_query_reaches_a_link_local_name_server` guards the new way.
