# Bug 541: a slow tap leaves a mark in TCP timestamps (partly open)

**Found by** the simulator's fault `slow-tap`, with or without leases.

**How it shows.** A packet reaches the client with a timestamp that is off the decoy's clock.

**Causes.** A late burst counted its lateness once for each packet, which ce9b374 mends. And a relay let a stray wait for its tap's whole round trip, however long.
So the decoy's packets came 250 ms late, and those after them on time. The guess that a tap's clock was measured wrongly did not hold for any of the flows that were traced.

**Fix.** A relay drops a stray that is over 80 ms old, and ends the watch, so that the decoy's next try passes the slow tap.
`refract-sim --faults reroute --outage slow-tap --fault-gap 40 --busy 7 --runs 16` had 27 flawed flows beside 3,080 handoffs at ce9b374, and has none beside 3,134.

**Still open.** A tap that takes the flow's relay for dead sends strays straight to the gate, which cannot tell their age. Three flows of one run in about 200 had that under all faults.
The gate could drop all strays of a tap whose pongs are late. That was not built: with no relay to end the watch, the flow could stall for 26 s.

**Tests.** `test_a_slow_tap_leaves_no_mark_in_the_timestamps` and `HandoffTest.Rule3AStrayFromASlowTapIsLostAndEndsTheWatch`. `Leases.NoStrayOfASlowTapComesLateThoughNoRelayCarriesIt` is expected to fail.
