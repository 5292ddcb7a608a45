# Bug 601: under BBR, a relay had to guess the round trip that sets its first pace

**Found** by the model that built [BBR](../../decisions/bbr.md), in the lab.

**How it shows.** Linux leaves 7% of the TCP handshake's round trip between its first pairs of segments, and a censor sees both. Two refracted flows of 33 had handshakes of 167 and 174 ms on a path of 106,
behind the user's own download, and two took 9% of their round trip for what takes Linux 14%.

**Cause.** A tap passes a flow on from its hello, so the relay never sees the ACK that ended the handshake. It cannot tell a late hello from a queue that has since drained.

**Tried.** With the hello's time, every flow was about 7% too slow. With the round trip of the decoy's first data, if that is shorter, flows without a queue are right. Limited to a correction of 20 ms, it still made the others too fast.

**Fix.** The tap notes beside the SYN when the client's first bare ACK passed, and `Tagged` says how long the hello came after it. The relay takes that off, under CUBIC too, and guesses nothing.
If no such ACK passed, the hello ended the decoy's handshake as well. The price is one look at the handshake cache for each bare ACK to a listed decoy. The lab's 33 flows were not run again.

**An option that lost, on paper.** The client could draw its wait from the visit's seed. But a queue on its uplink parts the ACK and the hello by more than it knows.

**Tests.** `Bbr.AQueueDuringTheHandshakeSlowsThePace`, `Bbr.ALateHelloDoesNotSlowThePace` and `Fleet.ATaggedTellsHowLongTheHelloCameAfterTheHandshakesAck`.
