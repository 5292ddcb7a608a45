# Bug 1410: nodes whose clocks run 5% apart do not serve (open)

**Found** by `refract-sim --drift 0.05 --faults none --runs 6`; once listed as K36.

**Showed** as 1,220 flows of 2,994 that were answered too soon, and 4 streams of 317 that waited for a flow until the run ended. Given longer, all four ended whole.

**Cause.** A relay follows an offset between two clocks, and takes their rates for equal to within 0.1%. A decoy's distance is also measured on the taps' clocks, and played on the relay's.

A relay that takes no flow during whose handshake a clock seems to step refuses every flow at this drift. In the same runs none was then mistimed, and nobody was served.

**Why it stays.** To follow the rates would not hide such a flow. Its TCP timestamps and timers come from the relay's clock, and would run 5% off the decoy's. No node can tell whose clock is right.

**Test.** `test_nodes_serve_though_their_clocks_run_far_apart`, expected to fail.
