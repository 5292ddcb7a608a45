# Bug 3721: an owner acknowledged less than its decoy had, and the flow hung

**Found by** `./run bench promises --part routed --seed 5 --clients 4 --seconds 100`, on three cores of a busy machine: one `header_break` in 939 handoffs.

**How it shows.** The decoy had acknowledged 39,138 bytes of an upload visit. Each acknowledgement of the relay's that the record kept, from 0.36 s until it closed at 60 s, covered only the 517 bytes of the hello. The client repeated its next segment seven times, and logged a fallback. No decoy was heard, but a censor sees an acknowledgement go back, which no server's does.

**What is known.** A warden stood in for one tap, and another had just started. The first claim left 0.21 s after the tag. The gate answered 22 claims with `kMoved` within 5 ms, and then granted three.

The one break in an ACK on [64 cells](../../runs/cells.md), with no warden and older code, was the same: a late claim, and an acknowledgement of just the hello.

**Cause.** The replica plays a flow's copies in the order of their dates. If a segment is dated after the answer to it, the client's next one seems to acknowledge what was never sent, and is dropped with all behind it.
A unit test shows that. How the dates came to differ is inferred: a relay that has stalled lacks pongs, and so dates copies by their arrival. With the next pong it goes back to the tap's earlier times.

**Fix.** A flow with a segment that is dated before its cause is not taken over. Reordering the copies was not built, since their times would still be wrong.

**Test.** `FollowerTest.NoAcknowledgementGoesBackThoughACopyIsDatedAfterItsEffects`.
The first fix compared with the highest byte sent. A second reader (a model) saw that this missed a request in two segments whose first is late.
