# Bug 6075: a port that lost its addresses was never held (fixed)

**Found by** a tester (a model), on the hook as [rewritten](../../decisions/hook-without-configure.md). No release had it.

**How it showed.** The links had iBGP, and the router's port lost its addresses with its carrier. The warden was ready, but the hook refused to hold the dead link: its neighbour was "not on" the interface.

**Cause.** The subnets go at once, and a multihop session only when BFD expires. A survey in between saved a hazard that the link's own death had made.

**Fix.** That of [6071](6071-a-passive-igp-disarmed-the-warden.md): the survey counts the subnets of the last 30 s.

**Cost.** None. A session that outlives its addresses by over 30 s still leaves that hazard.

**Test.** `test_a_port_that_loses_its_addresses_before_its_sessions_is_held`.
