# Bug 1472: an unfit relay still draws some users

**Found by** a reviewer (a model), by reading bugs [135](../fixed/0135-outdated-relay.md), [266](../fixed/0266-narrow-way-back.md) and [530](../fixed/0530-a-ban-closed-sound-relays.md). It was once listed as K45.

**How it shows.** A relay drew and failed some users if it was outdated, if its way back from a tap has an MTU of 1,612 to about 1,800, or, for 5 s in every 30, if its uplink is dead.

**Cause.** A relay learns that it is outdated only from failed flows. The trial of the way back is shorter than the longest message. A dead uplink looks like a ban by the decoys, which only a user's dial can disprove.

**Fix, for the uplink.** Such a relay no longer opens now and then, but [ranks itself last](../fixed/0530-a-ban-closed-sound-relays.md). It draws users only if no other relay accepts them.

**Fix, for an outdated relay.** Pings carry the date of the relay's newest bundle or batch. A tap passes over one whose date is older than half of the relays have. Compared with the newest, the first relay to get a change would draw every user.

**Left.** The way back. The answer to a Measure is made in XDP, whose longest body is 1,536 bytes. A tap could instead send a long hello's first segment behind its Tagged, as it does a hello in pieces. That needs no new message, but costs most handoffs one more datagram, and was not built.

**Tests.** `UplinkTest.AnUplinkThatStaysDeadDrawsNoUser`, `RouteGroups.NorDoesOneWhoseFilesAreOlderThanHalfOfTheOthers` and `Pool.PingsTellOfTheLastRound`. `Path.ItTriesItForATagWithAFullSegmentToo` is expected to fail.
