# Bug 1880: stalled uploads give way in a nearly full tunnel, though no stream waits

**Open. Found by** a developer (a model), by reading, with [bug 1706](bug-1706-a-stop-loses-uploads-at-a-crowded-relay.md).

**How it shows.** A user who is in touch has over three quarters of a tunnel's places in use. Uploads whose programs have gone, and whose servers have read nothing for 30 s, are reset.

**Cause.** A client with no place left holds new streams back and tells nobody. So the relay keeps a quarter free, or [bug 923](bug-923-abandoned-uploads-fill-the-tunnel.md) would return.

**What was done.** The rule no longer applies to a client that has left, or has been silent for 15 s.

**What lost,** on paper. To wait until every place is taken: the client also counts streams that the relay has finished with, so it can be full when the relay is not. The cure is a message that a stream waits, which changes the protocol.

**Test.** `AbsenceTest.NoneGivesWayInANearlyFullTunnel*`, expected to fail.
