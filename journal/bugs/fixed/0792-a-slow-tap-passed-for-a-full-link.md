# Bug 792: a slow tap passed for a full link

**Found** by an independent tester (a model) that recorded clients under faults.

**Showed** with one tap of three whose backplane was 300 ms slow, for pings and packets alike. It was left out, yet three nearly idle relays rationed for 80 s.

**Cause.** A Measure counted as dropped after 150 ms, however long pings took. And a shard's queue was the mean over its taps, those that it left out included.

**Fix.** A Measure now has 150 ms more than the latest ping took, and a tap that is left out does not count. In a repeat of the tester's run, no relay rationed at any of 40 readings.

**Test.** `QueueMeter.ALinkThatIsSlowForPingsTooHasNoQueue`. Its helper used to hand each answer over at once, with a later time on it, so no Measure could be overdue. It now waits.
