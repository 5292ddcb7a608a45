# Bug 1880: stalled uploads gave way in a nearly full tunnel, though no stream waited

**Found by** a developer (a model), by reading, with [bug 1706](1706-a-stop-loses-uploads-at-a-crowded-relay.md).

**How it showed.** A user who was in touch had over three quarters of a tunnel's places in use. Uploads whose programs had gone, and whose servers had read nothing for 30 s, were reset.

**Cause.** A client with no place left held new streams back and told nobody. So the relay kept a quarter free, or [bug 923](0923-abandoned-uploads-fill-the-tunnel.md) would have returned.

**Fix.** The client asks once for each stream that finds the tunnel full, and says when fewer wait. One upload gives way for each. So does one for a stream that finds no place at the relay.

**What lost,** on paper. To wait until every place is taken: the client also counts streams that the relay has finished with, so it can be full when the relay is not.
To say only how many wait: a second message would count again those whose places are on their way.

**Cost.** A new control message, 17, which a relay of 0.5.0 ignores. A client of 0.5.0 does not send it, and keeps the old rule for its reset uploads.
In a tunnel that is full of stalled uploads each new stream waits for its place: 0.9 to 9.7 s for eight streams in the lab, against 0.1 to 0.3 s with a place free.

**Tests.** `AbsenceTest.NoneGivesWayInANearlyFullTunnel*` and the two after it, `Streams.AskOnceForEachPlace*`, and `test_a_stalled_upload_stays_in_a_full_tunnel*`.
