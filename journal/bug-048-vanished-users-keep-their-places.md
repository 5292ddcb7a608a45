# Bug 48: vanished users keep a full relay shut (partly open)

**Found** by the project's surge run.

**Showed** at a relay with `max_tunnels` reached: a refused user got a page 117 s after the surge had left.

**Cause.** A relay keeps an idle tunnel for 150 s, since its client trusts it for 120 s and says nothing meanwhile. Also, a client that starts may take two or three places for 50 s: its next try leaves before the first greeting comes, if decoys are 150 ms away or more.

**Fixed for users who leave with a stream open,** as a browser's mostly are. Such a client stays in touch or gives its tunnel up within 55 s, so the relay now drops the tunnel with its streams, after 58 s.
A 0.3.0 client may take a stream for finished that the relay still holds, so its tunnel stays for 150 s.

**What is left.** A client with no stream sends nothing, which is promised, so until its 120 s are over no rule at the relay can tell it from one that has gone. Dropping the longest idle tunnel for a newcomer was weighed and not built. A surge would push admitted users out, which [overload.md](../docs/overload.md) promises that it does not.
And a 0.3.0 client would have its next stream reset. Waiting longer before the second try slows every start at which the first decoy leads to no station.

**Tests.** `SessionTest.AnAbandonedTunnelResetsItsDestinationsAndLeavesNothing`. For the rest, `SessionTest.AUserWhoHasVanishedForAMinuteKeepsNoNewcomerOut` and `Client.TakesOneOfTheStationsTunnelsWhenItStarts`, both expected to fail.
