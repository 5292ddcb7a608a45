# Bug 48: vanished users keep a full relay shut

**Found** by the project's surge run.

**Showed** at a relay with `max_tunnels` reached: a refused user got a page 117 s after the surge had left.

**Cause.** A relay keeps an idle tunnel for 150 s, since its client trusts it for 120 s and says nothing meanwhile. Also, a client that starts may take two or three places for 50 s: its next try leaves before the first greeting comes, if decoys are 150 ms away or more.

**Fixed for users who leave with a stream open,** as a browser's mostly are. Such a client stays in touch or gives its tunnel up within 55 s, so the relay now drops the tunnel with its streams, after 58 s.
A 0.3.0 client may take a stream for finished that the relay still holds, so its tunnel stays for 150 s.

**Fixed for the others.** A client with no stream sends nothing, so the relay cannot tell it from one that has gone. Dropping its tunnel for a newcomer would let a surge push admitted users out, and reset a 0.3.0 client's next stream.
So the tunnel stays, but after 58 s of silence it counts no more against `max_tunnels`. With those a shard keeps at most three times that many.

A client that starts now waits for its first try's greeting by the measured round trip, and not by a guess. A try that meets no station shows that sooner, so little time is lost. One that is searching a long list still tries several at once.

**Cost.** If idle users return after newcomers were let in, more than `max_tunnels` are active. The limits on time, flows and memory hold all the same. A vanished user still keeps a new one out for 58 s.

**Tests.** `SessionTest.AnAbandonedTunnelResetsItsDestinationsAndLeavesNothing`, `.AUserWhoHasVanishedForAMinuteKeepsNoNewcomerOut`, `AdmissionTest.SilentTunnelsHoldNoPlaceButAreBounded` and `Client.TakesOneOfTheStationsTunnelsWhenItStarts`.
