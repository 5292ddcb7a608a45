# Bug 6085: a forked child keeps the client's connections to decoys open

**Found by** a tester (a model), as the rest of 5205. 0.6.0 has it too.

**How it shows.** A program that uses the library forks without `exec` during a download. 24 connections to decoys were still open 20 s after `refract_stop`, and none without the fork. A browser would have closed them, so they may mark the user. No classifier was run.

**Cause.** `DecoySocket::close` and `drop_if_slept` only close the descriptor, of which the child has a copy.

**Left to try.** `shutdown` before a clean close, and `end_despite_copies` before a reset. No fix has been tried.

**Test.** None yet.
