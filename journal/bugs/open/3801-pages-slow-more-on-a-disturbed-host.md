# Bug 3801: pages slow down more than they did when a relay's host is disturbed (open)

**Found by** timing the relay in turn with 5b999a08's, under one crowd ([the runs](../../decisions/shard-floor.md)).

**How it shows.** Undisturbed, the median page took 1.81 times the direct time, against 1.93. In two pairs that the host disturbed it took 2.6 and 2.8 times, against 1.96 and 1.97, with 12 to 14% less cover.
[Cells on separate machines](../../runs/cells-again.md#a-slowdown-that-was-not-traced) showed the like.

**Cause.** Not traced. A shard now rations when its handoffs come late, and plays the queues that taps read, which a stall resembles. One slow cell's relays were not rationing.

**Test.** None.
