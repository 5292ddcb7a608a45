# Bug 5105: flows on a bundle's longer members are answered too soon (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** With `--bundle 4`, in 5 of 6 labs, 1 to 11 of about 145 refracted flows were answered up to 0.97 ms under their path's least trip. No ordinary flow was. The lab's judge cannot see it, since it takes the shortest member's trip.

**Cause.** `Distances::path_of` joins paths that lie within about 1 ms, and `FirstTrips::fit` adds only what exceeds twice the jitter.

**Not yet tried.** Where a route's samples span several paths, play no flow below its own quicker trip. The judge needs each member's trip.

**Test,** expected to fail: `DistancesTest.AFlowOnABundlesLongerMember*`.
