# Bug 1505: a page's flows queue on the user's uplink (fixed for uploads)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K7.

**How it shows.** That queue alone gave the classifier 68% on uploads ([busy-link](../../decisions/busy-link.md)).

**Fix.** By default [no upload starts behind another](../../decisions/busy-link.md#uploads-alone-by-default). Other visits can still meet an upload's queue, or each other's, unless `--most-busy` is set.

**Cost.** Large uploads take a third longer.

**Test.** `Client.StartsNoFlowBehindAnUpload`. What is left adds to [bug 1's](../../decisions/classifier.md) expected failure.
