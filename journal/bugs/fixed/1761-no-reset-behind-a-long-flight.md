# Bug 1761: a dead flow drew no reset if its client had over 256 KiB in flight (fixed)

**Found by** a developer (a model), by reading for bug 1430. It was shown on the data path, natively and in the kernel.

**How it showed.** A flow dies in an upload, and its client tries again from the first byte that was not acknowledged. Every try went to the decoy, whose resets were silenced, so the client got no answer. Once the entry had expired, it heard the decoy.

**Cause.** A closed entry knew its client only by numbers within 256 KiB of the last that it had seen, or beyond them.

**Fix.** A segment is also the client's if it repeats some of its last 16 MiB, and acknowledges about what the last one did.

**Cost.** A later connection whose SYN took another link is reset if both of its numbers fit: with random ones, at most one in two million more.

**Test.** `OldSocket.AClientIsResetThatTriesAgainFromTheStartOfALongFlight`.
