# Bug 900: wget saved one site's bytes as the next site's file

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** One wget fetched from three sites by the `http://` proxy. The first answered with a `Content-Range`, and the rest of its body ended up in the second's file, in 16 of 16 rounds, with exit code 0. That is [bug 60](0060-one-site-answers-for-another.md) again.

**Cause.** The proxy kept the connection after any answer on its list of those whose end no program could mistake. wget ends a body by `Content-Range`, which the list did not know.

**Fix.** A connection carries [one request and one answer](../../decisions/kept-http-connections.md#why-it-was-undone).

**Test.** `Forwarder.KeepsNoConnectionThoughBothEndsWouldLikeTo` and `test_a_connection_carries_one_request_and_one_answer`.
