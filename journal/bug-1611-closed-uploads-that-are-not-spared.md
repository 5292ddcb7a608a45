# Bug 1611: two kinds of closed upload were lost in a relay's cut (one is open)

**Found by** a tester (a model) that tried to break the tunnel's fixes.

**How it showed.** 12 of 12, in a cut of 10 s: messages of up to 128 bytes after a greeting, and uploads to a server that had half-closed.

**Cause.** The first passed for TLS's close. In the second the program's socket vanishes at its close, and so is not seen to be closed.

**Fix.** Any unanswered byte is now spared. The second case has had no fix or test yet.

**Cost.** After a real crash, more users keep asking for their relay.

**Test.** `AbandonedUploads.AShortOneIsSparedOnceAndForAll`.
