# Bug 501: a relay took a resent segment for lost (fixed)

**Found** by a model, in the classifier's strongest features.

**Showed** as 0.12 needless retransmissions in a refracted flow to `files`, against 0.006 in an ordinary one.

**Cause.** Jitter keeps packets in order, so two ACKs often reached the relay's stack at the same instant. If the first let new data out and the second showed a hole, both bursts had one send time.
RACK breaks such a tie by sequence number. It took the hole's copy for the older, and resent it again when the new data was acknowledged. A kernel takes its packets one after another, and has no such ties.

**Fix.** Packets reach the stack at least 1 µs apart, which is the step of its clock. A first try with 3 µs removed the tell in the lab. With bugs 502 and 503 it left the total where it was: 64.9% before and 65.2% after, on 9,000 flows.
The 1 µs has not been scored there.

**Test.** `ConnectionTest.ResendsAHoleOnceThoughTwoAcksCameAtOneInstant`.

The fix reshuffles simulated runs. Seed 1 of `Fleet.KeepsItsPromisesWithOneTap` then met the open stall of [bug 3](../open/0003-wiped-tap-did-not-wait.md), which its five seeds had missed by luck.
