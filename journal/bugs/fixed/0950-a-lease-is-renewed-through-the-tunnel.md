# Bug 950: a lease was renewed through the tunnel

**Found** by two testers (models). With ISC's `dhclient`, each renewal reached the provider from a relay, with the user's address, MAC and host name.

**Cause.** The filter let DHCP out, but the routes sent every socket with no source address into the device, which carried it like any datagram.

**Fix.** Rule 61 keeps DHCP and DHCPv6 on the link. A raw socket has no ports when it is routed, so rules 66 to 68 leave raw UDP to the filter. The device itself refuses ports 67 and 547, for the sake of a parent's routes.
Renewals by `dhclient`, dhcpcd 9 and `udhcpc` were then seen on the link.

**Cost.** Other raw UDP is refused, where it was carried.

**Tests.** `test_a_lease_is_renewed_by_the_link`, `test_a_raw_socket_can_renew_a_lease_and_no_more`, `DeviceTest.NoRelayHearsOfALease`.

## All that a host sends or answers by itself

| What | Decision |
|---|---|
| DHCP, DHCPv6 | By the link, and never by the tunnel |
| ARP, neighbour discovery | By the link, [as without the client](0952-arp-shows-the-device.md) |
| IPv6's listener reports | By the link: switches need them for neighbour discovery |
| IGMP | Dropped: no program may use the link's groups |
| Echo replies, ICMP errors, resets | Dropped, as by a firewall. An open port could not answer, so answers for closed ones would stand out more |
| A program's answer to a datagram from the link | [It never hears the question](1120-a-program-answers-the-link-through-the-tunnel.md) |
| The search list | [Denied](0955-refused-names-leave-by-the-search-list.md) |
