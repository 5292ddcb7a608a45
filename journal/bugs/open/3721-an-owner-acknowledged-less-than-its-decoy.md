# Bug 3721: an owner acknowledged less than its decoy had, and the flow hung (open)

**Found by** `./run bench promises --part routed --seed 5 --clients 4 --seconds 100`, on three cores of a busy machine: one `header_break` in 939 handoffs.

**How it shows.** The decoy had acknowledged 39,138 bytes of an upload visit. Each acknowledgement of the relay's that the record kept, from 0.36 s until it closed at 60 s, covered only the 517 bytes of the hello. The client repeated its next segment seven times, and logged a fallback. No decoy was heard, but a censor sees an acknowledgement go back, which no server's does.

**What is known.** A warden stood in for one tap, and another had just started. The first claim left 0.21 s after the tag. The gate answered 22 claims with `kMoved` within 5 ms, and then granted three.

**Cause.** Not traced. `Follower::can_take_over` is meant to rule this out. Nobody has checked whether it needs a warden, or only a late claim on an upload visit.

**Test.** None. A start is a relay that gets the copies of such a visit 0.2 s late, all at once.
