# Bug 3471: the relay's own probes reset streams behind a dead uplink

**Found by** an independent tester (a model), in the [record after final errors](../../runs/record-after-final-errors.md).

**How it showed.** An uplink that was dead for 780 s reset 18 of 45 streams after three minutes, awaited downloads among them. Each program had its error.

**Cause.** The relay's TCP gave a silent destination up after three minutes of probes. That was one more guess, since the silence was the uplink's.

**Fix.** The probes go on for the 15 minutes of any other outage. So a destination that has really vanished holds its stream that long.

**Test.** `TcpSocketTest.ItsProbesOutlastTheLongestOutage`.
