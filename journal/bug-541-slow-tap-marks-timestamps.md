# Bug 541: a slow tap leaves a mark in TCP timestamps (open)

**Found by** the simulator's new fault `slow-tap`: 3 plain and 3 refracted flows in 24 runs of `refract-sim --faults slow-tap,reroute`, with no leases.

**How it shows.** A packet reaches the client with a timestamp that is off the decoy's clock.

**Cause.** Not traced. The likely one on plain flows is a stray that comes to the gate 250 ms late, and on refracted ones a tap's clock that was measured over a way that is slow in one direction.

**Test.** `test_a_slow_tap_leaves_no_mark_in_the_timestamps`, expected to fail.
