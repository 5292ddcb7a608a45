# Bug 48: vanished users keep a full relay shut (open)

**Found** by the project's surge run.

**Showed** at a relay with `max_tunnels` reached: a refused user got a page 117 s after the surge had left.

**Cause.** A relay keeps an idle tunnel for 150 s, since its client trusts it for 120 s and says nothing meanwhile. Also, a client that starts may take two or three places for 50 s: its next try leaves before the first greeting comes, if decoys are 150 ms away or more.

**Not fixed.** Dropping the longest idle tunnel for a newcomer was weighed and not built. A relay cannot tell a user who is reading from one who has gone, so a surge would push admitted users out, which [overload.md](../docs/overload.md) promises that it does not.
And a 0.3.0 client would have its next stream reset. Waiting longer before the second try slows every start at which the first decoy leads to no station.

**Test.** `SessionTest.AUserWhoHasVanishedForAMinuteKeepsNoNewcomerOut` and `Client.TakesOneOfTheStationsTunnelsWhenItStarts`, both expected to fail.
