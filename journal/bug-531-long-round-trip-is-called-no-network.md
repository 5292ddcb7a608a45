# Bug 531: a very long round trip is called `no network` (open)

**Found by** an independent tester (a model), on the real programs.

**How it shows.** With round trips of 3 and 11 s the client said `no network` for 6 and 26 s, until a flow was taken over. Behind a full queue it said so too. The transfers arrived.

**Cause.** A handshake that is silent for 2.5 s is logged as unreachable, and goes on. Its late SYN-ACK adds nothing to the [log](blame.md), since a sign-in page can forge one.

**What cannot be mended.** Until the first answer such a network looks like a dead one.

**Lead.** It has not been built. Log that an overdue handshake has got on, and report `slow network` from then on, without pardoning any decoy.

**Test.** `Client.AVeryLongRoundTripIsNotCalledNoNetwork` is expected to fail.
