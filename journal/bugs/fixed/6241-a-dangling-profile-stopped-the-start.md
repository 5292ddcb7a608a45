# Bug 6241: a dangling link among the profiles stopped the start

**Found by** a tester (a model), in 0.6.0.

**How it showed.** Seen once, with a link in place of a `.visits` file.

**Cause.** Sorting the profiles asked for each one's size, which threw.

**Fix.** Such a one is left out with a warning, as any that cannot be read.

**Cost.** None.

**Test.** `AProfileThatLeadsNowhereStopsNoStart`
