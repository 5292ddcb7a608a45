# Bug 1760: after a replayed handshake, a relay answered for a decoy that had a socket (fixed)

**Found by** a developer (a model), by reading for bug 1604. It was shown on the data path, natively and in the kernel.

**How it showed.** A censor replays an expired flow's own SYN, finishes that handshake, and sends the old client's last segment again. A relay resets it. The decoy's new socket would not, so that finds a user.

**Cause.** Only a SYN with another number counted as a new connection's.

**Fix.** That of bug 1604: any SYN makes the entry half-open, and the next segment that is not the old flow's hands the ports over. It has the same exception for a flow that may be in TIME-WAIT.

**Test.** `OldSocket.NoRelayAnswersForADecoyThatHasANewSocket`.
