# Bug 138: jitter on one tap's link made idle relays report full load

**Found** by an independent tester (a model) that tested the core.

**Showed** when what one tap sent waited 0 to 15 ms. That tap was in another route group and carried nothing, yet no new user got in anywhere.

**Cause.** A shard took the age of the last datagram of each tick for the wait in its own socket, and the slow tap's was mostly the last.

**Fix.** The wait is the least among the latest datagrams of the taps heard in the last 80 ms: the shard's own delay is in all of them. The least of one tick would not do,
since an idle shard of a large fleet hears one tap a tick. The kernel's receive time would be exact for the socket, but blind to a queue on the relay's own link, which is its load too.

**Cost.** A wait that comes and goes reads lower than before; late timers still show it.

**Open, and no fix is possible from a shard's side.** With one tap, a datagram that waited at the tap's port and one that waited at the relay's have the same stamp and the same time of arrival. So a shard treats both as load, or neither.
Neither would let a relay with a full link take ever more users. Both refuses new users while claims through the only tap would be late anyway.

**Tests.** `Backlog.TheJitterOfSomeTapsLinksIsNoLoad`. The other two of that suite hold that a real wait still counts. `NorIsThatOfTheOnlyTaps` is expected to fail.
