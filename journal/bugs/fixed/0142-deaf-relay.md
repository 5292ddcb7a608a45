# Bug 142: a relay that was cut off one way took every new user

**Found** by an independent tester (a model) that tested the core.

**Showed** when nothing on the backplane reached one of two relays, while its own pings got out. New users got no page in 23 of 24 tries, and its streams hung for 45 s.
A cut in both directions, the worse fault, did no such harm.

**Cause.** Its pings said that it did not hear the tap, but the tap took them for signs of life all the same. So it was never gone, and since it served nobody it stayed the idler relay.

**Fix.** Such a ping is answered, but does not count as hearing the shard. That one line gives the choice of relay, of successor and of spare, the orphans and the end of its tunnels
the same answer as for a full cut. A shard that hears the tap again says so at the next tick, and does not wait for its turn.

A first version hung a unit test: the ping that a shard sends in answer to a new tap's first pong went out before that pong was noted, and so said "unheard" too. It now says what is true.

**Cost.** A relay that is deaf for over about 140 ms loses its flows to successors, where it used to keep them, mute, for 2 s. Its streams go on. After 3.3 s its tunnels end with an error.

**Tests.** `OddRelay.ADeafOneGetsNoNewTunnelThoughItIsTheIdlest`, `ADeafOneLosesItsFlowsAndThenItsTunnels` and `OneThatHearsAgainSaysSoBeforeItsTurn`.
