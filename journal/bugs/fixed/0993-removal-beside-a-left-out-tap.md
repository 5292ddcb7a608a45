# Bug 993: removing a sound tap while another was left out stopped the route group

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** One of five taps was dead and left out. After another had been drained and removed, nobody was served.

**Cause.** Each change to the list ended the leaving out, which could begin again only once all taps answered.

**Fix.** It ended with the [removal of leases](../../decisions/no-leases.md), which has the cost. The group now waits for the dead tap before that removal as after it, and `status` says so. The two can be removed in either order.

**Test.** `SilentTap.ASoundTapIsRemovedBesideIt` and `test_stored_leases_hold_up_no_removal`.
