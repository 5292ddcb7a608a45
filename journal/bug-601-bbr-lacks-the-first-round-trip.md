# Bug 601: under BBR, a relay has to guess the round trip that sets its first pace (open)

**Found** by the model that built [BBR](bbr.md), in the lab.

**How it shows.** Linux leaves 7% of the TCP handshake's round trip between its first pairs of segments, and a censor sees both. Two refracted flows of 33 had handshakes of 167 and 174 ms on a path of 106,
behind the user's own download, and two took 9% of their round trip for what takes Linux 14%.

**Cause.** A tap passes a flow on from its hello, so the relay never sees the ACK that ended the handshake. It cannot tell a late hello from a queue that has since drained.

**Tried.** With the hello's time, every flow was about 7% too slow. With the round trip of the decoy's first data, if that is shorter, flows without a queue are right. That is kept, and now corrects by 20 ms at most.

**Leads.** Neither has been built.

- The tap notes when that ACK passed, beside the SYN, and says so in `Tagged`, which has six unused bytes.
- The client draws its wait before the hello from the visit's seed, so that the relay can take it off.

**Test.** `Bbr.AQueueDuringTheHandshakeSlowsThePace` is expected to fail.
