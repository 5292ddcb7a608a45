# Bug 26: an answer comes sooner than the decoy could have sent it

**Found** by the project's own checks: in three flows of ten million in the simulator, and twice in runs over many machines.

**Showed** as acknowledgements 2 to 4 ms too early, after a route moved or lost packets in the handshake, or behind long queues on the backplane.

**Cause.** A relay takes the decoy's distance from the times of the SYN and the SYN-ACK. If the SYN-ACK answers an earlier SYN that another tap saw, the distance is too short.
The test confirms that such a pair is believed. That it was the cause of those flows is a guess, as is a skewed clock offset for the long queues.

**Open.** The handshake's later round trips include the decoy's work, so they bound the distance only from above. No fix was tried.

**Test.** `Voice.AnswersNoSoonerThanTheDecoyThoughSynAndSynAckWereNoPair` in `tests/relay/known_bugs_test.cpp`, a strict expected failure.
