# Bug 1472: an unfit relay still draws some users

**Found by** a reviewer (a model), by reading bugs [135](bug-135-outdated-relay.md), [266](bug-266-narrow-way-back.md) and [530](bug-530-a-ban-closed-sound-relays.md). It was once listed as K45.

**How it shows.** A relay still draws and fails some users if it is outdated, if its way back from a tap has an MTU of 1,612 to about 1,800, or, for 5 s in every 30, if its uplink is dead.

**Cause.** A relay learns that it is outdated only from failed flows. The trial of the way back is shorter than the longest message. A dead uplink looks like a ban by the decoys, which only a user's dial can disprove.

**Not fixed.** No fix was tried for what those earlier changes left.

**Test.** `UplinkTest.AnUplinkThatStaysDeadDrawsNoUser` is expected to fail. It shows only the uplink's case.
