# Bug 5404: a tunnel buffered more than the manual's limit (the manual is corrected)

**Found by** a tester (a model), on the running programs.

**How it showed.** 2,000 downloads at once made a relay hold 64 MB for one tunnel. The manual called `kilobytes_per_tunnel`, 16 MB, the most.

**Cause.** Each stream may hold 32 KB each way beside what a tunnel's streams share. That keeps a stuck stream from stopping the others, and the 32 KB toward the relay are part of the protocol. `max_megabytes` counts them from a stream's opening, so they cannot overfill a relay.

**Fix.** The manual says so. The code is unchanged, so there is no new test, and the tester's script still fails.
