# Bug 1160: a request went out after its program had given up

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** With `curl -m 5 --retry` and an outage of 16 s, an `http://` order was done three or four times.

**Cause.** A program sends its request before any relay has connected. Its close then looks like a half-close, which must be served.

**Fix.** When such a program has finished sending before its stream is ready, the proxy sends it the first byte of its answer, and the second when the stream is ready. Every answer begins with `HTTP`. A closed socket answers with a reset, and the request is dropped.

`sock_diag` would tell the two apart as well, but only on Linux and on one machine. The first version missed [large bodies](1202-given-up-upload-goes-out.md).

**Cost.** A program that sends an `http://` request and closes at once, wanting no answer, is taken to have given up.

**Test.** `test_a_request_is_not_sent_once_its_program_has_given_up`.
