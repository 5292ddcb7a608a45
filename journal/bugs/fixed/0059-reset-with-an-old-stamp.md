# Bug 59: a reset with an old stamp freed records that were in use

**Found by** a reviewer (a model), by reading, and then in a unit rig.

**How it showed.** A client's RST whose tap time lay a few milliseconds before the packet ahead of it made the relay segfault. Two taps' clocks, a reordering backplane or a fragmented RST could cause that.

**Cause.** The voice reckoned when its last packet would have left from the RST's stamp, and freed its records then. The TCP's own clock never goes back, so packets still waited, and asked for their bytes.

**Fix.** The records are freed only once no packet waits, whatever the time. That also covers a successor whose packets wait for the gate's archive.
The close is dated by the TCP's clock, so the flow is not released early either.

`fuzz/relay_flow.cpp` had no successor and only true stamps. It now has both, with stamps that are off by up to hours either way.

**Cost.** None.

**Test.** `VoiceTest.AResetWithAnOldStampLetsTheWaitingPacketsLeaveFirst`.
