# Bug 129: a slow A record was dropped

**Found** by an independent tester (a model) that tested the client and the relay's way out.

**Showed** on a relay without IPv6. If a name's AAAA record came at once and its A record after 2 s, a working site was called unreachable, and for 5 s more.

**Cause.** With IPv6 addresses in hand the resolver waited only 1.5 s for IPv4.

**Fix.** It waits 8 s, which is all of the query's tries.

**Cost.** A site whose name server never answers for A takes 7 s to reach over IPv6. A relay with only IPv6 still waits just 50 ms for AAAA, as its docs say.

**Test.** `ResolverTest.AnIpv4AddressThatComesLateIsNotLost`.
