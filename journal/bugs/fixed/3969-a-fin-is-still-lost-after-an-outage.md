# Bug 3969: a destination still got an error for a FIN after an outage of the uplink (fixed)

**Found by** the promise check, as one `lost` in `egress` 419290, on Linux 6.18 and with the fix of [bug 3964](3964-a-fin-became-a-reset-after-an-outage.md). A tester (a model) traced it.

**How it showed.** The relay's uplink was dead from 3 to 73 s into the stream. The program had all its bytes and a clean end at 8 s. The destination had all its bytes, and an error at 81 s. With no route for 80 s, the tester lost six FINs of six.

**Cause.** The relay closed its socket with the FIN under way. A FIN that cannot leave the host belongs to the probe timer, which gives a closed socket up after eight probes, whatever `TCP_USER_TIMEOUT` says. Bug 3964's test only read that option back.

**Fix.** `Receiving` has a state for a FIN under way, and the relay keeps the socket until it is acknowledged. The client is told at once that the stream is over, so no program waits longer. See [the decision](../../decisions/a-socket-through-an-outage.md).

**Cost.** A stream holds its descriptor and its place at the relay for one more round trip to the destination, or for the outage.

**Test.** `EachOutage.TheLastFinArrivesAndItsProgramDoesNotWaitForThat`.
