# Bug 138: jitter on one tap's link made idle relays report full load

**Found** by an independent tester (a model) that tested the core.

**Showed** when what one tap sent waited 0 to 15 ms. That tap was in another route group and carried nothing, yet no new user got in anywhere.

**Cause.** A shard took the age of the last datagram of each tick for the wait in its own socket, and the slow tap's was mostly the last.

**Fix.** The wait is the least among the latest datagrams of the taps heard in the last 80 ms: the shard's own delay is in all of them. The least of one tick would not do,
since an idle shard of a large fleet hears one tap a tick. The kernel's receive time would be exact for the socket, but blind to a queue on the relay's own link, which is its load too.

**Cost.** A wait that comes and goes reads lower than before; late timers still show it.

**With one tap** this was first thought to have no fix, since a datagram that waited at the tap's port and one that waited at the relay's look the same. That holds for one datagram, but a full link delays all of them,
and jitter spares some. So a lone tap's wait is the least of the last 80 to 160 ms. In a lab with one tap and a jitter of 8 and 15 ms, new users had got no page, and then got 8 of 8 at each.

That sees a full link up to 160 ms later. And jitter beyond the decoy's distance makes packets late, as it does with several taps: at 15 ms against 10, in a trial of this rule, 9 of 2,179 were over 10 ms late, and 1 of 2,683 with no jitter.

**Tests.** `Backlog.TheJitterOfSomeTapsLinksIsNoLoad` and `NorIsThatOfTheOnlyTaps`. The rest of that suite holds that a real wait still counts.
