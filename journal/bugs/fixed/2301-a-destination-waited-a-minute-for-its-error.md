# Bug 2301: an end waited over a minute for its error (fixed)

**Found by** the promise check, on seed 419263. A tester (a model) found a likely cause.

**How it showed.** As one `silent_cut` in `egress` 419290. The program had its whole answer, and the destination none of the upload. Both got an error in the end. In the tester's script, programs reset while the uplink was dead for 15 s, and four sites of four never heard of it.

**Cause.** TCP sends a reset once. If that is lost, a destination that only reads waits for good. Nothing ties this to the first case, whose capture was not kept.

**Fix.** A reset waits until the destination has been heard within the last second, and a keep-alive asks for that. See [the decision](../../decisions/a-socket-through-an-outage.md).

**What remains.** Nobody acknowledges a reset, so one that leaves in the first second of an outage is still lost. So is one that cannot wait, because it drops undelivered bytes or makes room.
[Eighty cells](../../runs/cells-again.md#the-promises) had 12 `silent_cut` and 2 `long_wait` in a collapsed fleet, which were listed here. Their records are gone, and nothing shows that they share this cause.

**Cost.** A quiet destination gets its reset one round trip later.

**Test.** `EachOutage.AResetArrivesAfterIt`.
