# Bug 124: with few shards left, taps took themselves for cut off

**Found** by an independent tester (a model) that tested the core.

**Showed** with six taps, when a relay of 24 shards was killed beside one of a single shard. No flow got a successor, and streams hung for 45 s.

**Cause.** Shards ping a tap in turns that follow from the number of listed shards, here every 90 ms. A tap takes 45 ms without any ping for an absence of its own, and then judges no relay.

**Fix.** A tap that has heard no shard for half a tick asks the last one for a ping, and after a whole tick one shard of each live relay. To allow a longer gap would have let a real cut pass for the death of a relay.

A first version asked only the two relays that were heard last. If both had died, as with a site, it asked them in vain until their turns were over. It also asked in fleets so small that every shard pings at every tick, to no gain.

**Cost.** Up to one request and one ping a tick for each tap while shards are few. If the tap's daemon is down, nobody asks; nor does anyone then offer orphans. A backplane
whose round trip is over 15 ms can still show one gap at the death, which puts successors off by a second.

**Test.** `OddRelay.AFewThatTakeTurnsForManyLeaveNoGap`.
