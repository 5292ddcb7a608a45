# Bug 165: another group's tap made a healthy site send its users to a far relay

**Found by** an independent tester (a model) that tried to break the fixes to the taps.

**How it showed.** Two route groups at two sites. When one group's tap was cut off from the other's relay, or only over 80 ms of round trip away, that other group's
users got 0 to 3 of 12 pages. Their own relay was given no flow, and the far one lost the races. 0.3.0 did not have it.

**Cause.** The fix for bug 135. A shard reported full load to every tap while any tap of the fleet was silent, though it refuses only that tap's clients. Taps pass
over such a shard before they look at distance.

**Fix.** A shard reports full load only to the taps that share clients with a silent one.

**Cost.** For each silent tap, one pass over the taps at each round of pings. A tap that shares only some clients with a silent one still passes the shard over for all of them.

**Test.** `SilentGroup.AShardLooksFullOnlyToTheTapsWhoseClientsItRefuses`, with a silent tap and with a far one.
