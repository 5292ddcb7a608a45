# Bug 930: when a relay's uplink died, open streams got no byte and no error for minutes

**Found** by an independent tester (a model), on the real programs.

**Showed** with one of two relays cut off from the internet. Its `/health` said so, but a stream that only listened was reset after 183 s, and a chat after 963 s.

**Cause.** Only a dial raised the [test of the uplink](0212-a-relay-with-no-uplink-drew-users.md), and only a dial heard its verdict.

**Fix.** Every open stream and association depends on that verdict, and quiet raises the test too. A stream is lost once the uplink has counted as dead for 20 s, and neither its own destination nor any dial has been answered for 40 s.
The client then gets its error, after the bytes that had arrived. What the relay had acknowledged leaves the tunnel, and is still offered to the destination for 15 minutes.
Bytes now count as evidence when they arrive, since a slow reader's backlog would otherwise vouch for a dead uplink.

| What lost, on paper | Why |
|---|---|
| `TCP_USER_TIMEOUT` | It drops acknowledged bytes, and also cuts streams whose destination is away or slow to read while the relay is sound |
| The decoys' silence alone | A [ban](0530-a-ban-closed-sound-relays.md) would reset sound, quiet streams. So each stream first asks its own destination, by keep-alives |
| Any segment as a sign of life | If only outgoing packets are lost, the destination's repeats would put the error off for minutes |

**Cost.** An outage of over 40 s, or over 25 s for a stream that was quiet before it, now resets streams that TCP would have carried through.
A stream that has seen its relay quiet for 5 s sends a keep-alive after 10 s of quiet, in place of 60, for the rest of its life.

**Tests.** `UplinkTest.*` and `TcpSocketTest.AQuietDestinationGivesASignOfLifeWhenAsked`.
