# Bug 190: the decoy was heard after a failover from a site that the tap had not heard (one case stays open)

**Found by** an independent tester (a model) that tried to break the fix of bug 182.

**How it showed.** A site's tap and relay were cut off and removed, and another site's tap was given their clients. (a) That tap had started empty since the cut. It was ready at once, and the decoy was heard on 12 of 91 flows.
(b) The lost site still heard itself, and went on taking flows over. The other tap was ready after 270 s, and the decoy was then heard on 6 of 64.

**Cause.** (a) A running tap waited out an unlisted relay only if it had heard that one in the last 270 s. But its silence proves nothing. (b) Nothing tells the lost site of its removal.

**Fix, for (a).** The 270 s count from when the relay was unlisted, whether the tap started empty or not. By reading, a tap that was added after the removal had the same hole, since it never listed that relay. So
a shard that sees another relay unlisted now says for 270 s what it says after a restart of its own.

**Cost.** For 270 s after any `relay remove`, a tap that catches up needs a witness, or waits that time out.

**Why (b) has no fix.** The lost site has the same inputs as if the other sites had died, and it must then go on. The other tap has the same inputs as if the lost site had died, and must then be ready some time. After that it cannot
tell that site's flows from ordinary ones. A lease from a master or a majority would stop the lost site, but the design has neither, and with two sites either would stop a healthy one. The guide now says to stop a lost site first.

**Tests.** `LoneTap.HoweverLongThatOneHasBeenOutOfHearing`, `Tenure.BeginsAgainWhenAnotherRelayIsUnlisted`. `Fleet.TheFlowsOfARemovedSiteThatGoesOnAreNotHeard` is expected to fail.
