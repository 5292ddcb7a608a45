# Bug 901: a relay's crash made curl post twice

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** curl got a page of one site, and posted to another on the same connection. The relay was killed once that site had the POST. It got it again, and curl reported success, in 8 of 8 tries.

**Cause.** A reset on a connection that it has used before is, to curl, an idle close, so it asks again. The proxy assumed that no program repeats an upload.

**Fix.** A connection carries [one request and one answer](../../decisions/kept-http-connections.md#why-it-was-undone). Every request is then on a fresh connection, whose failure is an error.

**Test.** `Forwarder.KeepsNoConnectionThoughBothEndsWouldLikeTo` and `test_a_connection_carries_one_request_and_one_answer`.
