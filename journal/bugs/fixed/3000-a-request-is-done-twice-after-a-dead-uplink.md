# Bug 3000: after an outage of a relay's uplink, a request was done twice

**Found by** a tester (a model), on the running programs.

**How it showed.** Plain curl posted on a kept connection while the uplink was dead for 70 s. It was reset after 35 s, posted again through another relay, and exited with 0. The first copy arrived when the uplink came back.

**Cause.** The relay ended the stream on its verdict about the uplink, and went on delivering what it had acknowledged.

**Fixed** by [the two rules](../../decisions/final-errors.md). The stream waits until the relay's own socket fails, after which that sends nothing.

**Test.** `UplinkTest.ARequestThatTheRelayHoldsDrawsNoErrorAndArrivesLater`.
