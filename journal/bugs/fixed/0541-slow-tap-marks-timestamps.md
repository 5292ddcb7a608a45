# Bug 541: a slow tap left a mark in TCP timestamps

**Found by** the simulator's fault `slow-tap`, with or without leases.

**How it shows.** A packet reaches the client with a timestamp that is off the decoy's clock.

**Causes.** A late burst counted its lateness once for each packet, which ce9b374 mends. And a relay let a stray wait for its tap's whole round trip, however long.
So the decoy's packets came 250 ms late, and those after them on time. The guess that a tap's clock was measured wrongly did not hold for any of the flows that were traced.

**Fix.** A relay drops a stray that is over 80 ms old, and ends the watch, so that the decoy's next try passes the slow tap.
`refract-sim --faults reroute --outage slow-tap --fault-gap 40 --busy 7 --runs 16` had 27 flawed flows beside 3,080 handoffs at ce9b374, and has none beside 3,134.

**Second fix.** A tap that knows the gate sends strays straight there. Three flows of one run in about 200 had that under all faults. The gate now bounds such a stray's age by that tap's last pong, and drops it beyond 80 ms.
The fear that the flow would then stall for 26 s was wrong: a tap that has lost the relay inquires at once, and one that has had a stray 5 s after the SYN. Either ends the watch.

**Third fix.** A relay held strays until it knew the gate, so a slow gate's reply delayed them, in one run of 831. Those are now dropped beyond 80 ms too.

**Tests.** `test_a_slow_tap_leaves_no_mark_in_the_timestamps`, `HandoffTest.Rule3AStrayFromASlowTapIsLostAndEndsTheWatch` and `Leases.NoStrayOfASlowTapComesLateThoughNoRelayCarriesIt`.
