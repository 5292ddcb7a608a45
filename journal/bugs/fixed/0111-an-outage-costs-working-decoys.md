# Bug 111: an outage cost users their working decoys

**Found** by an independent tester (a model) that tested the client.

**Showed** after 45 s offline with a program that kept trying: 21 of 30 users had no page within 10 s of the network's return, and some were still slow after a restart.

**Cause.** Every failure to connect counted against its decoy, and was stored. No decoy was then untried, so the search took its slow pace. A change of address
cleared only the members' rests.

**Fix.** Working decoys stay, as for bug 110. Failures that come while nothing at all is heard are provisional and are not stored. The first answer takes them back if they
have gone on for 1.5 s, and confirms them otherwise: after a blocked decoy the next one answers at once. A change of network clears every decoy's failures.

**The rest.** In the lab the first page after a change of address still took 4 to 5 s, against a new user's 1 to 2. A guess that cleared decoys were trusted too much was wrong.
Tries for a tunnel had thinned out to one in 32 round trips, and a new address shows only when one connects. A try with no network costs nothing, so now a program that connects makes one at once. In the lab nine users then had their page after 1.3 to 2.7 s, and as new ones after 0.6 to 2.3.

**Tests.** `WorkingSet.AnOutageCostsNoWorkingDecoyInThisRunOrTheNext`, `AnotherNetworkIsSearchedAnew` and `AProgramThatConnectsAfterAnOutageIsServedAtOnce`.
