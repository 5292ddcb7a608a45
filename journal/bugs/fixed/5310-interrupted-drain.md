# Bug 5310: an interrupted `drain` left a busy tap draining

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** The second run refused as usual, but the tap stayed draining, and no page came.

**Cause.** A refusal restored the value that the killed run had set.

**Fix.** `drain` looks for users first. It notes a tap's drain as its own until it has ended, so the next run undoes it if users cross.

**Test.** `Drain.ThatWasKilledIsUndoneByTheNextIfUsersHaveComeBack` and `Drain.CallsNoTapIdleThatUsersCrossAndLeavesItInService`.
