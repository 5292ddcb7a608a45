# Bug 981: a `tap remove` that failed on a full disk stopped the route group

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** One of three taps was dead and left out. Its removal failed for want of room, and from then on nobody was served.

**Cause.** `refractctl` told the nodes to stop leaving taps out before it had saved the change.

**Fix.** It ended with the [removal of leases](../../decisions/no-leases.md), which has the cost. A removal is now one change, which is saved before any node hears of it. The group waits from the tap's death until a removal succeeds.

**Test.** `test_a_removal_that_cannot_be_saved_changes_no_node` in `tests/lab/test_silent_tap.py`.
