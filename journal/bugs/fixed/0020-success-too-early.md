# Bug 20: the proxy said "success" before it knew

**Found** by the project's fleet runs. Two independent testers (models) showed that the documented upgrade does it too.

**Showed** as a success and then a reset for a web site that refuses, and as one lost stream for each user of a dead or restarted relay. Retries in two benchmarks and a test hid that.

**Cause.** For ports 80 and 443, and after a crash, the proxy answered at once so that the first bytes could travel with the open. Bytes that have left may never be sent through another relay.

**Fix.** A stream is ready only when the relay has connected, and takes no byte before. Until then it moves to another tunnel if its own is lost, or is in doubt while another is heard.
The early answers are gone, and with them the tunnel's trust, the withdrawal of written bytes, and the retries. A draining relay keeps the streams that it has been asked for:
moving them would dial a destination twice with no fault at all.

At first a stream that had left its tunnel waited only 10 s for another, as a new one does. It now keeps its 45 s. That was a wrong guess at why the simulator's seed 102 failed: there the judge
blamed the relay that had dialled last, and not the one that had died. Until a stream's first byte arrives, it now looks at every relay that dialled for it.

**Cost.** A round trip through the tunnel for each connection. If a doubted relay lives, a destination may see one more connection, which brings no byte. In the model, with 120 users on mixed routes and seed 2000:

| | Before | After |
|---|---|---|
| Page load, median of 960 | 2.86 s | 3.30 s |
| Wire per useful byte | 2.19 | 2.22 |
| A new stream after a crash, of 720: median; p99 | 0.57; 1.18 s | 0.74; 1.54 s |

The scheduler's guesses were fitted with early answers, and have not been fitted again.

**Tests.** `ClientTest.AnIdleUsersNextStreamWorksThoughItsRelayHasDiedOrRestarted`, and `test_a_web_site_that_cannot_be_reached_is_no_success` in `tests/lab/test_stream_ends.py`.
