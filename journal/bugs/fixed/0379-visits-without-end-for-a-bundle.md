# Bug 379: an idle client made visits without end for a bundle

**Found by** an independent tester (a model) that tried to break the fix of [bug 333](0333-late-bundle-for-rare-askers.md), which caused it.

**How it showed.** Two users in `no room` asked once and left, a newer bundle was out, and the censor reset flows after 20 KB. Each made 2,400 visits in 420 s, and neither got the bundle. Without that fix they made 57 at most.

**Cause.** The unasked fetch was bounded by the bytes received. Where visits bring next to nothing, that bound is never reached.

**Fix.** That fix is undone, and bug 333 is open again.

**Test.** `ScarceRoom.ABundleDrawsNoVisitsWhileNobodyAsks`.
