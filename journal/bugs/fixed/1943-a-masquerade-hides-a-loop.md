# Bug 1943: a masquerading NAT still leads to a relay's host

**Found by** a tester (a model), on the running programs, while trying to break the second fix of bug 43.

**How it shows.** A NAT whose address nobody has named turns a dial back to the same port of the relay's host, with its inner address as the source. Ten of ten dials read the host's service.

**Cause.** The search for the dial's other end tried two sources, the relay's address and the dialled one. The relay does not know the NAT's inner address.

**Fix, in part.** A router masquerades with its address on the relay's link, and the route names that address. So the search tries the first hop as a third source, also before the dial, for [bug 1942](1942-local-connections-forbade-a-site.md).

**What lost, on paper.** A search by ports alone walks the kernel's whole table at each dial, and could take a stranger's connection for the loop.

**Cost.** Three more questions to the kernel for each dial that goes by a router. This was not timed.

**Left.** A NAT beyond the first hop, one that changes the source port, and a router that the route names by another address, as with VRRP or IPv6's link-local ones. Naming the address in `public_addresses` closes the hole.

**Closed by configuration.** The operator must now [state the address](0043-own-host-behind-a-nat.md), and no relay dials it, whatever the NAT does. The expected failure asked that an unnamed one be detected, which cannot be done, and was removed.

**Tests.** `test_no_byte_reaches_a_relays_host_through_its_masquerading_router` and `test_users_cannot_reach_the_relays_host_through_a_nat`.
