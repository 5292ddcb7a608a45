# Bug 1505: a page's flows queue on the user's uplink (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K7.

**How it shows.** That queue alone gave the classifier 68% on uploads ([busy-link](busy-link.md)).

**No fix has been tried since.** `--most-busy` hides it, but is off. The lead is to make it the default for uploads alone.

**Test.** None of its own. It adds to [bug 1's](classifier.md) expected failure.
