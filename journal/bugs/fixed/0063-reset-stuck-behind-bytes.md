# Bug 63: with both directions full, a reset never arrived

**Found** by two independent testers (models), under stress and in the record of streams, and by a reviewer (a model), by reading.

**Showed** as an end that was blocked in writing, and had no error 75 s after the other had reset.

**Cause.** A socket was not watched while the tunnel had no room for it, and an error showed only once every byte before it had been read.

**Fix.** A broken connection is announced at once, in a notice that needs no credit. The reader's end then gives the error after 30 s without progress.

| Considered | Why not |
|---|---|
| A time limit at each end | They add up to 60 s, and the sender cannot tell a stalled reader from a slow tunnel. |
| Discarding what the blocked end writes, so that it comes to read | Its writes would succeed, and it might close without ever seeing the error. |
| Moving the broken socket's bytes into the tunnel at once | Megabytes a stream, outside any budget. |

**Tests.** `StreamEndTest.AnErrorGetsPastAStreamThatIsFullBothWays`, and the readers that never read in `tests/lab/test_stream_ends.py`.
