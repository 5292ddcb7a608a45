# Bug 1471: a relay's memory is not all counted, and its soak is out of date

**Found by** a reviewer (a model), by reading [bug 17](bug-017-relays-keep-their-peak.md) and [the relay's manual](../docs/relay.md). It was once listed as K43.

**How it shows.** `max_megabytes` leaves out profiles and the kernel's socket buffers. Relays' memory once grew 18% in a soak of 30 minutes, which was not rerun after the fix.

**Cause.** The limit counts only flows, tunnels, streams and their buffers. The growth came from pools that kept their peak.

**Not fixed.** No fix was tried for what those earlier changes left.

**Test.** None yet.
