# Bug 3001: a request for `localhost` hid a relay's dead resolver

**Found** by a tester (a model), in a record of the real programs under faults.

**How it showed.** While a relay's resolver was dead, one user asked for a name in its hosts file every 2 s. Of other users' 22 streams, 12 got SOCKS 4 for sound sites, and `/health` stayed good.

**Cause.** Any dial's addresses counted as the resolver's answer, though they may have come from the hosts file.

**Fix.** That rule is deleted. Only an answer for a decoy's name, which is asked with a final dot, shows that the resolver works.

**Cost.** A lookup that is slow or fails has three decoys' names looked up, at most once a second for each shard.

**Test.** `UplinkTest.ANameFromTheHostsFileHidesNoDeadResolver`.
