# Bug 530: a ban by the decoys closed sound relays for good (25 s stay open)

**Found** by an independent tester (a model), on the real programs.

**Showed** with two sound relays whose decoys had answered them once and then ignored them. One stream to a dead destination went from the first relay to the second, and each took its uplink for dead, after 6 and 13 s.
New users then got `no station on this network`. Only a dial by a user who still had a tunnel could open a relay again.

**Cause.** The [check of the uplink](bug-212-a-relay-with-no-uplink-drew-users.md) let users in now and then only if no decoy had ever answered. It took a decoy's silence for evidence that no user can make.
But users reach the decoys from the relay's address, and can get it banned. A station may list just one.

**Fix.** Every shard that seems dead takes new users for 5 s in every 30, and one answered dial ends the outage. The flag that told the two cases apart is gone.

| What lost, on paper | Why |
|---|---|
| Also probing the last destination that answered | A user chooses that one too, and the relay would connect to a user's destination unasked |
| Keeping users away from the decoys | They are real sites, and a decoy can go down by itself |

**Cost.** A relay that is really dead gets new users for a sixth of the time, who lose seconds and no bytes. Of 29 new users in a row beside one, two took 4.0 and 6.8 s for a stream, and the others about 1 s.
Under the ban, new users were served 27 s after the relays had closed.

**Left.** While no decoy answers a quiet relay, a dead destination still makes `/health` blame the uplink, and keeps new users out for 25 s. Its own stream gets no SOCKS 4, but goes from relay to relay.
With no other traffic, a ban and a dead uplink look the same. Bytes on an open stream could tell them apart, but would hide a firewall or NAT that admits no new connection. That was not built.

**Test.** `SessionTest.SoDoesOneThatTheDecoysHaveBannedButOnlyNowAndThen`. It replaces one that wanted such a relay closed for good. `.ABanByTheDecoysIsNoDeadUplink` is the expected failure.
