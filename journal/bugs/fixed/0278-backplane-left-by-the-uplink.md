# Bug 278: with its backplane's port down, a relay sent users' packets out by its uplink

**Found by** an independent tester (a model) that tested the core, as what [bug 187](0187-a-cut-outlasts-itself-by-arp.md) left.

**How it showed.** The port was set down for 2.8 s on a relay with a default route. About 14,000 backplane datagrams left by the uplink, a third or more with a user's address in the clear.
The relay was away for up to 3.9 s, and streams were reset in 3 of 19 cuts.

**Cause.** A port that is down takes its routes with it. The shard then took the default route's next hop, and kept that for a second after the port was back.

**Fix.** A wider route on another port never replaces a tap's route: the shard keeps its last hop. What goes through the kernel's stack is tied to that hop's interface too, which covers a backplane in a tunnel.
The first rule was that the default route replaces no other. A second tester (a model) broke it both ways: with a wide private route by the uplink, and with a dead router whose fallback was the default route on the same port.
To bind the socket to the port that has its address was weighed. It would break a relay whose address is on loopback, and one with two ways to the backplane.

A tap's daemon had the same mistake, by reading. It knows its backplane port, and now sends by no other.

**Cost.** A tap can no longer reach its peers by another port than they reach it by. A second way to the backplane must have a route as narrow as the first. A shard that starts while its port is down sends pings by the default route until it is up. They name no user.

**Test.** `BackplaneSocket.SendsNothingByAWiderRouteWhileItsPortIsDown`, `NextHop.MovesToAWiderRouteOnTheSamePort`, and `test_no_message_leaves_by_another_port_than_the_backplane`.
