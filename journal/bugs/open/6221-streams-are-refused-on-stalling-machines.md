# Bug 6221: when all machines stall and are far apart, streams are refused or dialled twice

**Found by** the developer (a model) who gave the simulator stalls: `refract-sim --faults none --tap-stalls 40 0.3 --relay-stalls 40 0.3 --backplane-ms 8 --runs 100`.

**How it showed.** 37 of the 100 runs failed, some of them by bug 6222. 81 streams found no tunnel, and 89 were dialled at their destination a second time. No byte was wrong or came twice, and no decoy was heard, in 25,088 handoffs.
With the backplane alone, or either kind of stall alone, 20 runs had neither. Real daemons have not been tried for it.

**Cause.** Not traced. A quarter of the flows stay plain, and a client may take a run of those for the loss of its relay.

**Test.** `Fleet.ServesEachStreamAtItsFirstTryWhileAllMachinesStallAndAreFarApart`, an expected failure.
