# Bug 1473: a relay's trouble passes for the destination's

**Found by** a reviewer (a model), by reading bugs [212](bug-212-a-relay-with-no-uplink-drew-users.md), [146](bug-146-egress-address-lacking.md) and [129](bug-129-slow-a-record.md). It was once listed as K50.

**How it shows.** The destination is blamed if the relay's uplink resets every SYN, if its host has lost an egress address, or if it has only IPv6 and an AAAA record comes late.

**Cause.** A refusal counts as proof that the way out works. Egress addresses are checked only when they are added. AAAA is awaited for only 50 ms after A.

**Not fixed.** No fix was tried for what those earlier changes left.

**Test.** `UplinkTest.AnUplinkThatResetsEverySynIsNotBlamedOnTheSite` is expected to fail. It shows only the uplink's case.
