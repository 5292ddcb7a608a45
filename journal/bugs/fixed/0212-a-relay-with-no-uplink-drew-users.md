# Bug 212: a relay whose uplink was dead drew every new user

**Found** by an independent tester (a model), by reading.

**Showed** on the real programs when one of two relays had its uplink down. Four of four new users got a tunnel to it, and no page. The other relay was well, and had three users.

**Cause.** Nothing in a ping spoke of the uplink, and a relay that carries nothing is the idlest.

**First fix, since replaced.** A relay counted its dials in vain, and taps preferred a relay with fewer. Its users stayed until it was drained, were told that their destinations were down, and one user's bad names could send new users to a farther relay.

**Tried, and undone.** A relay sent a client away after eight dials in vain in a row, if no other user's had lately been answered and it had room to take that client back. That moved users off a dead relay in 4 s.
But a page with eight dead names looks the same to a quiet relay, and sound users lost their place or landed on the dead relay (bug 309). A fix needs evidence that no user can make, such as a destination that the operator names for the relay to try.

**Fix.** The operator has named such destinations already: the decoys. A dial that fails, or is silent for 2 s, is not reported until something has answered since it began. If no user's destination has, the shard connects to three decoys.
After 4 s of their silence it takes no new tunnel, and answers such dials as a draining relay does, so the client takes the stream elsewhere before any byte is sent. It probes until one answers. The resolver is judged in the same way.
A user can only supply evidence that the way out works.

| What lost, on paper | Why |
|---|---|
| A new setting that names a probe | Without it, which is the default, the wrong answer would stay |
| Probing all the time | A fleet of 300 shards would trouble the decoys for nothing. A busy relay now hardly ever probes |
| Sending every client away at the verdict | With the resolver dead at every relay, users who dial addresses would lose a tunnel that works |

**Cost.** A decoy sees a connection with no bytes from a relay's address, which any user could cause anyway. On a quiet relay the error for a dead destination comes up to a second and a round trip later. The first user pays about 6 s, and the other shards then check for themselves.
A relay that may reach destinations but no decoy takes itself for dead after a failed dial, until a user's dial is answered. The lab's relays were such, and showed that one then stayed closed for good once its users had left. So it opens for 5 s in every 30, at first only until a decoy had answered once ([bug 530](0530-a-ban-closed-sound-relays.md)). An uplink that answers every SYN with a reset passes for sound.

**Tests.** `SessionTest.ARelayThatReachesNoDestination*` and the eight after it, and `.SoDoesOneWhoIsAlone*`.
