# Bug 182: a tap that took over a lost site's clients was ready too soon

**Found** by an independent tester (a model) that tried to break the fix of bug 175.

**Showed** when a site's tap and relay were lost and removed, and another group's tap was given their clients. It was `ready` at once, and the decoy was heard on 63 of 226 flows.

**Cause.** Unlisted relays were waited out only by a tap that had started empty, since a running one remembers peers that left long ago.

**Fix.** A running tap waits out those that it has heard in the last 270 s.

**Cost.** Such a failover takes 270 s.

**Test.** `LoneTap.AndThoseOfOneThatIsUnlistedAsTheTapGetsMoreClients`.
