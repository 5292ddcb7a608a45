# Bug 3963: a direct site's lost reset took just over a minute (fixed)

**Found by** the promise check, as one `silent_cut` in `direct` 630629.

**How it showed.** A direct site sent its whole answer and a reset. The program got the answer, and then waited for 60 s with no error. Its link loses packets.

**Cause.** The site's only reset was lost, as in [bug 1841](1841-a-test-waits-for-a-lost-reset.md). That is inferred, since the check does not record direct streams' packets. The client's first probe draws another, but it left after 60 s of silence.

**Fix.** The client probes after 45 s, and again 10 s later. On loopback, with a peer that vanished without a word, the error came after 46 s where it had taken 60.3.

**Cost.** An idle direct stream has a third more probes. A program or direct site that answers none is given up 15 s sooner, after 165 s.

**Test.** `ProgramSocketTest.ProbesASilentPeerTwiceWithinAMinute`.
