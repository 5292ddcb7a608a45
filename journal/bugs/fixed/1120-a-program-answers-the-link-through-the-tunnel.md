# Bug 1120: a program could answer the link through the tunnel

**Found** by a model, while listing [what a host answers](0950-a-lease-is-renewed-through-the-tunnel.md). A datagram for the machine's real address reached any program that listened on all addresses.
Its answer has no source yet, and so is routed into the device. Whoever asked would get it from a relay.

**Cause.** The block filtered only what left.

**Fix.** Datagrams from a link are dropped, but for DHCP, and for those from an address to which the client has sent from that port in the last 15 minutes.

**Cost.** After a firewall's reload, a direct peer is not heard until the client has sent to it again.

**Test.** `test_no_program_but_a_dhcp_client_hears_a_datagram_from_the_link`.
