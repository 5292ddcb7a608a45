# Bug 6071: a passive IGP disarmed the warden (fixed)

**Found by** a tester (a model), on the hook as [rewritten](../../decisions/hook-without-configure.md). No release had it.

**How it showed.** OSPF listed the tapped interfaces as stubs. The warden was ready, but a dead tap's link was never held, and its group stayed stopped.

**Cause.** OSPF lists the address of a port without carrier as a /32, and the hook took any network that was not equal to a subnet for one beyond the link. And a port that is set down loses its subnets before OSPF has followed.

**Fix.** A route without a gateway leads nowhere new if it lies within the interface's subnets or addresses. The survey counts those of the last 30 s. An answer `closed` still goes by a fresh look.

**Cost.** After a link is renumbered, the warning about a route to its old subnet comes 30 s later.

**Test.** `test_an_igp_that_lists_a_links_own_subnet_does_not_keep_it_open`.
