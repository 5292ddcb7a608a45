# Bug 530: a ban by the decoys closed sound relays for good

**Found** by an independent tester (a model), on the real programs.

**Showed** with two sound relays whose decoys had answered them once and then ignored them. One stream to a dead destination went from the first relay to the second, and each took its uplink for dead, after 6 and 13 s.
New users then got `no station on this network`. Only a dial by a user who still had a tunnel could open a relay again.

**Cause.** The [check of the uplink](0212-a-relay-with-no-uplink-drew-users.md) let users in now and then only if no decoy had ever answered. It took a decoy's silence for evidence that no user can make.
But users reach the decoys from the relay's address, and can get it banned. A station may list just one.

**Fix.** Every shard that seems dead takes new users for 5 s in every 30, and one answered dial ends the outage. The flag that told the two cases apart is gone.

| What lost, on paper | Why |
|---|---|
| Also probing the last destination that answered | A user chooses that one too, and the relay would connect to a user's destination unasked |
| Keeping users away from the decoys | They are real sites, and a decoy can go down by itself |

**Cost.** A relay that is really dead gets new users for a sixth of the time, who lose seconds and no bytes. Of 29 new users in a row beside one, two took 4.0 and 6.8 s for a stream, and the others about 1 s.
Under the ban, new users were served 27 s after the relays had closed.

**Second fix.** A dead destination still made `/health` blame the uplink, and kept new users out for 25 s at a time, though downloads went on. Now bytes on any shard's open streams excuse the decoys' silence for a minute.
That alone would hide a firewall or NAT that admits no new connection, so the excuse ends once three different hosts were dialed in vain with no answer between. Tunnels were not counted, since one stream that goes from relay to relay makes many.

**What no evidence can settle.** With no bytes at all, a ban and a dead uplink send the relay the same packets: none. `/health` names both causes.
Under a ban a failed dial still goes to another relay and gets no SOCKS 4, since "the host is down" would be a guess.

**Third fix.** The relay need not settle it. It no longer closes, but reports the worst rank, and taps already choose by comparison. Beside a sound relay it so draws nobody ([bug 1472](../open/1472-an-unfit-relay-still-draws-users.md)).
If all are banned, it draws users at once, and the first accepted dial or answered datagram ends the outage. A tunnel that comes in spite of the verdict is tried for 5 s before it is sent on, which also paces a client whose relays are all dead.
The 5 s in every 30 are gone.

**Its cost.** A banned, idle relay beside a sound one stays unused until that one refuses new users, or a decoy answers. While no sound relay has room, a dead one draws new users, who get SOCKS 3 after 10 to 15 s.
An association that such a user opens is granted, and ends after 40 s of silence.

**Tests.** `IdleBan.AnIdleRelayThatTheDecoysHaveBannedKeepsNoUserOut`, which replaces two that wanted the 5 s in 30, `UplinkTest.ACallCanShowThatItIsOnlyABan`, `.WhoeverComesAllTheSame*` and `BannedSessionTest.*`.
