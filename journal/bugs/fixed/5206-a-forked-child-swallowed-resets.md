# Bug 5206: a forked child swallowed resets, and kept the state locked

**Found by** a tester (a model), in 0.6.0.

**How it showed.** While an idle worker of Python's `multiprocessing` lived, its parent got no reset on a cut stream, and could not start a client again.

**Cause.** A reset, the end of listening and the end of a lock each came with the last `close`, and the child had copies.

**Fix.** Each is now done by a call of its own: `connect` to `AF_UNSPEC`, and `LOCK_UN`.

**Cost.** Up to three more system calls at a stream's end. The child still has copies of the connections to decoys that were open at the fork, so the client's close of those few comes late.

**Test.** `AForkedChildKeepsNoResetNoPortAndNoLock`
