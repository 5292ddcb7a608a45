# Bug 57: a reset threw away the bytes before it

**Found** by four independent testers (models), and by two reviewers (models), by reading.

**Showed** both ways with a slow reader: one got 0.3 MB of 2 from a server that had closed normally, since its keep-alive drew a reset.

**Cause.** Both ends took a byte in their own kernel's send queue for delivered, and then closed with a linger time of zero, which empties that queue.

**Fix.** `tunnel::StreamEnd` resets only once `SIOCOUTQ` is zero, or after 30 s in which the reader took nothing. The kernel signals no change of that count, so it is
asked, after 5 ms at first and then less often, down to once a second. Progress is what the reader's TCP acknowledges. That comes in steps, of 64 KB or more on loopback,
so a program that reads only a few KB a second may count as stalled.

**Readers elsewhere.** A local program is now seen through `sock_diag`. A destination, or a program on another machine, still lost the rest after 30 s, though its TCP answered every probe. Those answers
say "window 0" whether it reads or not, so it now gets 15 minutes for each step. Linux reopens at about a sixteenth of its buffer, which at 6 MB and 1 KB a second is 6.5 minutes (computed, not measured). A host that stops answering breaks the socket as before.
The wait holds no more than a clean end's does, which has no limit. It has one because a cancelled upload to a hung server would otherwise keep its stream for good.

One with over 32 KiB of its own unread keeps the 30 s. On the wire it is the same as one that is blocked in `write()` and will never read, which must get its error within a minute.
To read and drop its bytes would free it, but a writer could then finish and close without ever learning of the loss.

The lab's story of a destination that half-closes and never reads expected its error within two minutes, and no relay can tell that one from a slow reader.
It now reads after 35 s, and must then meet the error. Destinations that stall before a reset do so for 35 s in place of 5, and must get every byte.

**Tests.** `*Elsewhere*`, `StreamEndTest.AnErrorWaitsForEveryByteOfASlowReader`, and `test_random_streams_end_as_they_do_directly` in `tests/lab/test_stream_ends.py`.
