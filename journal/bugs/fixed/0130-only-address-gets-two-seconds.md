# Bug 130: the only address that could work got 2 s

**Found** by an independent tester (a model) that tested the client and the relay's way out.

**Showed** on a relay without IPv6. A site with an AAAA record that took 3.5 s to accept was called unreachable after 2 s.

**Cause.** The dialer closed the pending attempt to start the next, which then failed at once. Six A records also kept it from any AAAA, and a later "unreachable" hid an earlier refusal.

**Fix.** Earlier attempts stay open, the limit is for each family, and a refusal is remembered.

**Cost.** A dial may hold a few more sockets.

**Tests.** `DialerTest.ASlowAddressIsNotGivenUpForOneThatFails` and the two after it.
