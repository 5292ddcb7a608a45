# Bug 412: the lab's browser overlooked an answer that it had already read

**Found by** CI, in one run of `test_each_visit_is_one_connection_with_the_right_bytes`: a visit had the right bytes, but two connections. That lab has no tap, relay or client.

**How it showed.** 440 plain repeats of the test's visits all passed. With the visitor paused again and again, as on a busy machine, 2% of visits to `wiki` stood still with one answer unfinished,
though the socket had received all of it and was empty. After 50 s HAProxy hung up, which woke the visit, and its next request took a new connection. CI's output does not name the decoy, so that this was its cause is likely, not proved.

**Cause.** libcurl 7.88 stops parsing HTTP/2 frames when one stream's buffer is full. If that stream then ends, frames of another can stay in the connection's buffer, and it looks there again only when the socket is readable.
That is by reading its source. The product fetches one thing at a time with libcurl, so it has no second stream.

**Wrong guesses.** That Apache had closed an idle connection while it started, and that libcurl had taken a split TLS record for a dead connection.

**Fix.** Each request's buffer has room for its whole answer, up to libcurl's 10 MiB. To pause and resume a transfer would also force a read, but can put a `WINDOW_UPDATE` on the wire, and these visits are the ordinary traffic that the classifier compares with.
Of 2,400 paused visits, 54 stalled before and none after. Figures for pages that were measured before may hold such stalls, with and without the product.

**Test.** `test_a_visitor_that_is_held_up_overlooks_no_answer`. Without the fix about three of its 150 visits stall, and one that stalls before its last request fails it.
