# Bug 1204: after `down`, one packet showed a neighbour that the client had run

**Found** by a tester (a model). A stray SYN-ACK or FIN from 241.2.3.4 got no reset, and a datagram to a UDP service no answer. From 249.2.3.4 they did. The fix of [bug 951](0951-down-resets-in-the-clear.md) caused it.

**Cause.** That fix spared only what connection tracking calls a reply, and a stray segment makes no tracked connection. An unbound service's answer has no source yet, so the routing rule refused it before the filter saw it.

**Fix.** The filter passes resets and ICMP errors, which are only ever answers, unless they come from the device's address.
An unbound socket's datagram for a made-up address is routed toward `lo`, with a source from 127.0.0.0/8 that another rule keeps off every link.
If that address has sent a datagram here, the filter puts in the source at which it asked, and the kernel routes the datagram anew. It leaves only if it is a tracked reply. With the filter gone, none leaves.

| Considered | Why not |
|---|---|
| Pass all that has no owner | The kernel's own sockets, such as WireGuard's, keep made-up addresses too |
| Drop the routing rule, or spare low source ports | After a firewall's reload, programs would reach made-up addresses again |

**Cost.** `down` leaves two more rules and a route. An answer that is over two minutes late, or from a socket that its service connects without binding an address, is still refused.
Whoever forges a datagram with a kept address and both of its ports gets the program's next ones.
After a reload, a stray datagram goes to this machine's own port where it got an error, and [bug 1123](1123-a-service-is-silent-after-down-and-a-reload.md) is left.

**Tests.** `test_the_kernel_answers_a_neighbour_with_a_made_up_address_after_down`, with all 64 mixes of TCP's flags, and `test_a_service_answers_a_neighbour_with_a_made_up_address_after_down`.
`test_no_socket_connects_to_a_made_up_address_after_down_and_a_reload` guards the new route.
