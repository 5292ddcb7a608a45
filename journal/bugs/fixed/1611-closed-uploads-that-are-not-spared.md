# Bug 1611: two kinds of closed upload were lost in a relay's cut

**Found by** a tester (a model) that tried to break the tunnel's fixes.

**How it showed.** 12 of 12, in a cut of 10 s: messages of up to 128 bytes after a greeting, and uploads to a server that had half-closed.

**Cause.** The first passed for TLS's close. In the second the program's socket vanishes at its close, and so is not seen to be closed. The root: an upload was spared only on proof that its program had closed. That also lost every closed upload on Windows or from another machine, and one whose program had read anything after its last write.

**Fix.** The proof is now needed for the opposite: a stream is cut only if its program is surely there to see the error. That was already the rule for a dead uplink, and both now use `StreamEnd::can_be_told`.

**What lost,** on paper. To reset every program and deliver all its bytes anyway would do requests twice (bug 1780). To read an unseen program to its end, in search of a FIN, would let a blocked one finish and report success after a real crash.

**Cost.** After a real crash, more users keep asking for their relay. An unseen program that is blocked, or has half-closed with bytes still to go, hears of it only when the relay restarts, or after 15 minutes (bug 1108).

**Tests.** `AbandonedUploads.AShortOneIsSparedOnceAndForAll` and `AbandonedUploads.SoDoesOneWhose*`.
