# Bug 1543: the whole device cannot serve a link-local name server (open)

**Found by** a [newcomer's trial](newcomer-trial.md) (a model) before 0.5.0. It was then written down as a limit, with no number.

**How it shows.** With only `nameserver fe80::53%eth0`, no name resolves after `refract-device up`. Nothing leaks, and `up` says what to put in its place.

**Cause.** Such a query is bound to its interface, so no route can take it into the device, and the filter refuses it.

**Not tried.** A NAT rule could turn it to the device, if the socket then takes an answer from another interface than its own.

**Test.** `test_a_query_to_a_link_local_name_server_is_answered` is a strict expected failure.
