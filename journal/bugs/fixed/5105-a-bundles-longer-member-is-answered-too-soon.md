# Bug 5105: flows on a bundle's longer members are answered too soon (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** With `--bundle 4`, in 5 of 6 labs, 1 to 11 of about 145 refracted flows were answered up to 0.97 ms under their path's least trip. No ordinary flow was. The lab's judge cannot see it, since it takes the shortest member's trip.

**Cause.** `Distances::path_of` joins paths that lie within about 1 ms, and `FirstTrips::fit` adds only what exceeds twice the jitter.

**Fix.** A shard compares how far a path's samples spread with how far one flow's two trips differ. If the samples spread further, the path is several, and no flow is played below its own quicker trip. A route's first flows needed the same: two samples of different members passed for a queue, in 25 of 4,000 flows of the second test.

**Cost.** Such flows are answered late by about one jitter, and so may the first five to a decoy be. A decoy whose hello waits for its server hides the spread, and so does a member with under a tenth of the flows. The lab's judge still takes the shortest member's trip.

**Tests.** `DistancesTest.AFlowOnABundlesLongerMember*` and `DistancesTest.NorIsOneOfTheFirstFlows*`.
