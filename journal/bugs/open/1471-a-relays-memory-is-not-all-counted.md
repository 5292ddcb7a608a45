# Bug 1471: a relay's memory is not all counted, and its soak is out of date

**Found by** a reviewer (a model), by reading [bug 17](../fixed/0017-relays-keep-their-peak.md) and [the relay's manual](../../../docs/design/relay.md). It was once listed as K43.

**How it shows.** `max_megabytes` leaves out profiles and the kernel's socket buffers. Relays' memory once grew 18% in a soak of 30 minutes.

**Cause.** The limit counts only flows, tunnels, streams and their buffers. The growth came from pools that kept their peak.

**The soak, again.** It ran once on 0c79bfe6 with seed 1471, on two cores that other labs and compilers shared, and made 18,737 handoffs.
The four relays went from 63.0 to 69.5 MB at rest. That is 10.3%, and misses the 10% that it allows. Taps grew 0.7%, and no entry or descriptor was left.
The growth is 1.6 MB a relay, or about 0.35 KB a handoff. It was not traced, so one run cannot tell a leak from bounded tables that fill.

**Mended.** The default of 8,192 MB was eight times the machine that the sizing guide named. The limit now follows the machine and the profiles ([the decision](../../decisions/memory-of-the-machine.md)). Tests: `AdmissionTest.AndOnAMachineWithLessMemory*`, `MachineMemory.*`.

**Still open.** The kernel's socket buffers have room, but are not counted. Linux keeps TCP's under 9.4% of the host, which is no bound for a small control group on a large host, or once `tcp_mem` is raised. UDP's are bounded apart, and higher. The soak was not run again.

**Test.** `SessionTest.WhatTheKernelHoldsForADestinationCountsAsMemory` is expected to fail.
