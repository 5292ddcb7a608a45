# Bug 3493: four streams broke the rule of 60 s in `egress` (open)

**Found by** the promise check, in `egress` 705294 with four users and a narrow one, for 72 s, on three cores of a busy machine. One relay's uplink was dead for 71 s. No stream was lost or had a wrong byte.

**Two `long_wait`.** Two streams of that relay had bytes on their way to the destination when the uplink died. Those arrived 57.5 s after it was back, so their programs waited just over 60 s outside the outage.
That fits the back-off of the relay's own TCP, which no capture has confirmed. Before [errors were final](../../decisions/final-errors.md), such streams were reset. After a longer outage the back-off can reach two minutes.

In `egress` 731008 four such streams went on 58 to 67 s after an outage of 70 s. That is where doubling from 0.25 s puts the next try: the last had come at about 66 s.

Linux 6.15 lets a socket cap that back-off, with `TCP_RTO_MAX_MS`. By reading, it is no cure. A cap of 10 s also makes the kernel give up after about two minutes, unless `TCP_USER_TIMEOUT` is set, and that ends a stream whose living destination keeps its window shut for as long. A direct connection has the same back-off.

**Two `silent_cut`.** Both were the narrow user's, at the relay that had no fault. Its programs got a few hundred bytes in two minutes, and their destinations waited for over 110 s. This is not traced.

**Test.** `TcpSocketTest.SendsAgainSoonAfterAnOutage` is the expected failure for the back-off. A relay's own socket loses all that it sends for 13 s, and is then still silent 2 s after the outage.
That shows the mechanism at a fifth of its size, and not that those streams met it. A cap of 10 s would not pass it. The two `silent_cut` have no test, since their cause is unknown. The judge is unchanged.
