# Bug 190: the decoy was heard after a failover from a site that the tap had not heard (one case stays open)

**Found by** an independent tester (a model) that tried to break the fix of bug 182.

**How it showed.** A site's tap and relay were cut off and removed, and another site's tap was given their clients. (a) That tap had started empty since the cut. It was ready at once, and the decoy was heard on 12 of 91 flows.
(b) The lost site still heard itself, and went on taking flows over. The other tap was ready after 270 s, and the decoy was then heard on 6 of 64.

**Cause.** (a) A running tap waited out an unlisted relay only if it had heard that one in the last 270 s. But its silence proves nothing. (b) Nothing tells the lost site of its removal.

**Fix, for (a).** The 270 s count from when the relay was unlisted, whether the tap started empty or not. By reading, a tap that was added after the removal had the same hole, since it never listed that relay. So
a shard that sees another relay unlisted now says for 270 s what it says after a restart of its own.

**Cost.** For 270 s after any `relay remove`, a tap that catches up needs a witness, or waits that time out.

**Why (b) has no fix,** shown again for the code [without leases](../../decisions/no-leases.md). Site A is cut off, the operator removes it, and tap B is given its clients. Take two runs:

1. A has lost power. An ordinary connection that began through A moves onto B.
2. A lives on, and takes that connection over, since it is a user's. It then moves onto B.

B gets no message from A in either run, and did not see the hello. The decoy's next packet can be the same in both. So B drops an ordinary packet in the first run, or passes the decoy in the second. No longer wait helps, since A takes new flows for as long as it lives.

Only A can prevent the second run, by stopping. But A has the same input as if the other sites had died, so every site would have to stop whenever it loses the rest, or a majority of them. That makes each claim rest on a vote, which the design forbids, and with two sites one's failure would stop the other.

An operator can have that trade today. If A's and B's taps share their clients from the start, rule 1 stops A as soon as it is cut off. Otherwise the guide says to stop a lost site first.

**Tests.** `LoneTap.HoweverLongThatOneHasBeenOutOfHearing`, `Tenure.BeginsAgainWhenAnotherRelayIsUnlisted`. `Fleet.TheFlowsOfARemovedSiteThatGoesOnAreNotHeard` is expected to fail.
