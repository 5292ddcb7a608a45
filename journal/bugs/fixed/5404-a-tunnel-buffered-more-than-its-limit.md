# Bug 5404: a tunnel buffered four times its limit

**Found by** a tester (a model), on the running programs.

**How it showed.** 2,000 downloads at once made a relay hold 64 MB for one tunnel. The manual called `kilobytes_per_tunnel`, 16 MB, the most.

**Cause.** Each stream could hold 32 KB for sending beside what a tunnel's streams share. That keeps a stuck stream from stopping the others.

**Fix.** That allowance ends once the tunnel holds five eighths of its limit. Bytes beyond their credit count for three quarters of that at most, so stuck streams still stop no other. A first form forgot that, and left a new download 1 KB for each round trip. An empty stream may always take 1 KB.

**Cost.** The tester's 2,000 downloads now hold 12 MB. They took 36 s in place of 30, on two busy cores.

**What remains.** The 32 KB that a client may send on each stream are part of the protocol. A stream's 1 KB lies in a block of 16 KB. `max_megabytes` counts both from a stream's opening.

**Test.** `SessionTest.ManyDownloadsKeepWithinTheTunnelsLimit*`.
