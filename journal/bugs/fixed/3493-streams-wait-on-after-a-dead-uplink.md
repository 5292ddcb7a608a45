# Bug 3493: four streams broke the rule of 60 s in `egress` (fixed)

**Found by** the promise check, in `egress` 705294 with four users and a narrow one, for 72 s, on three cores of a busy machine. One relay's uplink was dead for 71 s. No stream was lost or had a wrong byte.

**Two `long_wait`.** Two streams of that relay had bytes on their way to the destination when the uplink died. Those arrived 57.5 s after it was back, so their programs waited just over 60 s outside the outage.
That fits the back-off of the relay's own TCP, which no capture has confirmed. Before [errors were final](../../decisions/final-errors.md), such streams were reset. After a longer outage the back-off can reach two minutes.

In `egress` 731008 four such streams went on 58 to 67 s after an outage of 70 s. That is where doubling from 0.25 s puts the next try: the last had come at about 66 s.

**Fix.** While the kernel repeats a segment, the relay caps its back-off at 5 s with `TCP_RTO_MAX_MS`, and sets `TCP_USER_TIMEOUT` so that the cap does not shorten its patience. Both go once the destination answers, since they would end a stream behind a shut window. Bytes that could not leave the host are offered again every second. See [the decision](../../decisions/a-socket-through-an-outage.md).

**What remains.** The cap needs Linux 6.15. Behind a shut window the probes still back off to two minutes, as a direct connection's do.

**Two `silent_cut`.** Both were the narrow user's, at the relay that had no fault. Its programs got a few hundred bytes in two minutes, and their destinations waited for over 110 s. This is not traced.

**Test.** `OutageTest.BytesAreSentAgainSoonAfterALongLoss`. The two `silent_cut` have no test, since their cause is unknown. The judge is unchanged.
