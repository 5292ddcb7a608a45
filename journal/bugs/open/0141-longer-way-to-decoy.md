# Bug 141: after a decoy's way grew longer, flows were answered too soon

**Found** by an independent tester (a model) that tested the core.

**Showed** when the way from the taps to the decoy went from 5 to 25 ms. Half of the next 90 flows were answered up to 40 ms sooner than their own handshake allowed, and one such flow convicts its user.

**Cause.** A flow is played at its route's median round trip, which moves only after eight strays in a row. The relay refused a flow whose own trips were shorter than that, but not one whose trips were longer,
since loss and queues lengthen a trip too.

**Fix.** A flow stays plain if both of its trips, the SYN's and the hello's, exceed the route's longest by over 1 ms. Its sample still counts towards the new path. That also covers two paths of different length to one address (but see bug 249),
where eight in a row may never come. To play the flow at its own trip would repeat one sample's error in every packet.

**Cost.** Seven plain flows for each shard and route after such a change, and any flow that met a queue twice. In the simulator `unknown_distance` stayed at 35 of about 52,000 flows.
The margin was 3 ms at first. With 0.5 ms the simulator refused no more flows (208 against 209, of 44,000), and with 1 ms a busy lab refused none of 459.

**Less than 1 ms.** Such a flow is now played later by its excess, less 150 µs. That refuses no further flow. Since bug 249's fix a new path costs five plain flows, and not seven.

**Open.** A way that grows by less than its jitter is played at its old length until the median has moved: both of the flow's trips are ones that the old way gives too, so no rule can tell from them.
A flow that is under way keeps its distance, since its decoy is silent and nothing measures its way.

**Test.** `FirstFlight.ARouteThatHasBecomeLongerIsNotPlayedAtItsOldLength`, `NorIsOneThatHasBecomeALittleLonger` and `NorOneThatHasGrownByLessThanAMillisecond`. `DistancesTest.AWayThatHasGrownByLessThanItsJitter*` is expected to fail.

Jitter is now played only up to 1 ms, which bounds that error.

**Since then** such flows are played at their own trips and no longer stay plain ([queued paths](../../decisions/queued-paths.md)). That brought [bug 3491](../fixed/3491-a-queue-on-a-rare-longer-path.md).
Without timestamps, a SYN-ACK that answers an earlier SYN can hide from its own flow that the way has just grown.
