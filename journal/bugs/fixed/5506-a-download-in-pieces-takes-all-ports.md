# Bug 5506: a download in pieces ignores the budget of ports (fixed)

**Found by** a tester (a model) of 3222be88.

**How it showed.** Pieces of 4 MB, fetched back to back on one connection, took 648 to 705 ports in two minutes on the five decoys, and about 2,000 on surveyed sites.

**Cause.** One large answer after another was taken for a video, which has no budget.

**Fix.** Such rounds are a download once 2.4 MB have come with pauses under 100 ms, or under a quarter of a round.

**Cost.** Such a download slows after about 300 MB, as any other does. So does a video that the link cannot keep ahead of. A video that fills its buffer is one for a moment, and in the model 40 s of it cost 4% more on surveyed sites, with no stall. Counting any two rounds without a pause cost 8%.

**Test.** `OwnLine.ADownloadInPiecesLeavesPortsToo`.
