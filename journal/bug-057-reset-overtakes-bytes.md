# Bug 57: a reset threw away the bytes before it

**Found** by four independent testers (models), and by two reviewers (models), by reading.

**Showed** both ways with a slow reader: one got 0.3 MB of 2 from a server that had closed normally, since its keep-alive drew a reset.

**Cause.** Both ends took a byte in their own kernel's send queue for delivered, and then closed with a linger time of zero, which empties that queue.

**Fix.** `tunnel::StreamEnd` resets only once `SIOCOUTQ` is zero, or after 30 s in which the reader took nothing. The kernel signals no change of that count, so it is
asked, after 5 ms at first and then less often, down to once a second. Progress is what the reader's TCP acknowledges. That comes in steps, of 64 KB or more on loopback,
so a program that reads only a few KB a second may count as stalled.

**Tests.** `StreamEndTest.AnErrorWaitsForEveryByteOfASlowReader`, and `test_random_streams_end_as_they_do_directly` in `tests/lab/test_stream_ends.py`.
