# Bug 975: a flow to a nearer server was played at the farther one's round trip

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** One address led to two servers behind one tap, 40 ms away for most flows and 33 ms for a few. The first five of those were taken over, and their quickest ACK came 6 to 7 ms later than their handshake's.

**Cause.** With under six samples of its own path, a flow gets the route's median. It stayed plain if its own trips were 1 ms longer than that, but they could be shorter by a quarter and 3 ms.

**Fix.** The 1 ms holds both ways. The SYN's trip counts for that only if timestamps show which SYN was answered. Otherwise the hello's does, so a server that is slow to acknowledge a hello can hide that much.

**What failed.** To believe every SYN without timestamps left plain all flows of a user who repeats each SYN.

**Cost.** Five plain flows for each shard and nearer path, and all flows of a path that has under 6 of the last 255. In `refract-sim --runs 24`, 5 of about 7,100 flows had `unknown_distance`, where 4 had.

**Test.** `DistancesTest.AFlowToANearerServerKeepsItsOwnRoundTripOrStaysPlain`.
