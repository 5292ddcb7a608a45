# Bug 1306: after an uplink's outage, a whole upload ended in a reset

**Found by** a tester (a model), on the running programs.

**How it showed.** A server had half-closed, and its program had read all. That uploaded 400 KB and closed in an outage of 55 s. Every byte arrived, and then a reset.

**Cause.** A FIN tells a server that has finished that its own bytes have arrived. `Leftover` withheld it even when they had.

**Fix.** With the client's receipt it sends the FIN, and closes cleanly. No cost is known.

**Test.** `UplinkTest.AServerWhoseOwnBytesHadAllArrived*`.
