# Bug 905: pipelined requests grew the client without bound

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A program that sent requests faster than they were answered made the client grow for as long as it went on.

**Cause.** The proxy went on reading and keeping the requests behind the one that it served.

**Fix.** A connection carries [one request and one answer](../../decisions/kept-http-connections.md#why-it-was-undone). What follows the request is read and dropped.

**Test.** `Forwarder.KeepsNoConnectionThoughBothEndsWouldLikeTo` and `test_a_connection_carries_one_request_and_one_answer`.
