# Bug 4010: `lab-web`'s slowest pages take a fifth longer than with 5b999a08 (open)

**Found by** [timing the two versions](../../runs/three-versions.md#lab-web). The 99th percentile of 120 pages was 1.11 to 1.26 times as long, in all six pairs.
It was still at most 0.95 times the direct one, which lossy links make long. Real browsers' slowest pages became quicker.

**Likely cause.** The model showed as much when every program's pages went over to [one forecast](../../decisions/one-forecast.md). It was not traced in the lab.

**Test.** None. `./run bench pages --beds symmetric --only browsing` prints the figure.
