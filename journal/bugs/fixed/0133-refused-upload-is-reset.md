# Bug 133: a refused `http://` upload got a reset in place of its status

**Found** by an independent tester (a model) that tested the client.

**Showed** when wget posted 40 MB to a port that refuses or is closed, or gave no password.

**Cause.** The proxy wrote its refusal, read once and closed. The program was still sending, so it met a reset before it came to read.

**Fix.** After a refusal the proxy half-closes, and discards input until the program closes, for 30 s at most.

**Test.** `test_a_refused_upload_gets_its_status` in `tests/lab/test_stream_ends.py`.
