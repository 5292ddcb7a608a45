# Bug 1540: the promise check could not see a client dial the origin

**Found by** a developer (a model), by reading the check.

**How it showed.** It did not: `direct` was 0 in every run, and would have been whatever a client did.

**Cause.** The verdict rested on the packets that leave the censor. The censor rejects those for the origin, so none ever left it.

**Fix.** The censor counts what it rejects, and any packet that is no name lookup is a `direct`. Lookups are left out, since the origin is also the clients' resolver, which one with only IPv6 asks for `ipv4only.arpa`.

**Test.** `test_the_promise_check_sees_a_connection_that_the_censor_has_stopped`.
