# Bug 902: a request went out after the proxy's FIN

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A site ended each answer with a spare line break. Of eight POSTs by Java, seven were done twice.

**Cause.** The spare bytes made the proxy close toward the program, but it went on passing requests to the site. Their answers were dropped, so the program asked again.

**Fix.** A connection carries [one request and one answer](../../decisions/kept-http-connections.md#why-it-was-undone).

**Test.** `Forwarder.KeepsNoConnectionThoughBothEndsWouldLikeTo` and `test_a_connection_carries_one_request_and_one_answer`.
