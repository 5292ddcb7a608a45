# Bug 4011: an upload takes about a tenth more wire than with 5b999a08 (fixed)

**Found by** [timing the two versions](../../runs/three-versions.md#transfers). Uploads of 10 MB took 1.65 to 1.86 wire bytes for each useful one, against 1.47 to 1.74, and more in five pairs of six. The target is 1.6.

**Cause.** The difference itself was not found: the model gives both versions 1.54. But both waste a fifth. An upload's queue was priced as a request's, whose last kilobyte counts nearly as much as a megabyte.
The queue runs low whenever the destination's window is nearly sent, so 20 light visits were bought to carry 6% of the bytes.

**Fix.** An upload's queue counts by its length. Light visits are bought to hear the window move.

**Cost.** Uploads take 2 to 4% longer in the model, and 6% without `app`. One that awaits an answer after each megabyte took 9% longer, for 8% less wire. [The figures](../../decisions/wire-account.md#result) include the lab's.

**Test.** `DemandTest.TheLastKilobytesOfAnUploadsWindowAreNotWorthVisitsOfTheirOwn`.
