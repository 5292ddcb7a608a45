# Bug 531: a very long round trip was called `no network`

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With round trips of 3 and 11 s the client said `no network` for 6 and 26 s, until a flow was taken over. Behind a full queue it said so too. The transfers arrived.

**Cause.** A handshake that is silent for 2.5 s is logged as unreachable, and goes on. Its late SYN-ACK adds nothing to the [log](../../decisions/blame.md), since a sign-in page can forge one.

**Fix.** While a flow that has had a late answer is undecided, `no network` gives way to `connecting`. That flow's outcome then names the state. No decoy is pardoned.

**Not chosen.** The first plan was an entry in the log, and the state `slow network`. But the first SYN to pass after an outage is answered late too, and a round trip of 3 s is within the station's patience.
`slow network` would be wrong in both cases.

**What cannot be mended.** Until the first answer such a network looks like a dead one.

**Tests.** `Client.AVeryLongRoundTripIsNotCalledNoNetwork`, and `.LateConnectionsThatLeadNowhereAreStillNamed` for the opposite error.
