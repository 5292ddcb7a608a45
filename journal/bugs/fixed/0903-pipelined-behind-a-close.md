# Bug 903: pipelined requests were done behind a `Connection: close`

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A program pipelined HEAD and DELETE to stock nginx, which logged the DELETE twice in 10 of 10 tries.

**Cause.** Requests went ahead before the first answer showed whether the connection could be kept.

**Fix.** A connection carries [one request and one answer](../../decisions/kept-http-connections.md#why-it-was-undone).

**Test.** `Forwarder.KeepsNoConnectionThoughBothEndsWouldLikeTo` and `test_a_connection_carries_one_request_and_one_answer`.
