# Bug 1122: the block saw only the IP layer

**Known** since the mode was built. Root's packet sockets and bridged guests send directly, as does all that runs under the client's account.

**Cause.** Their frames pass none of the filter's hooks.

**Fix.** The filter marks what it passes. A chain on each link's egress hook drops IP packets without the mark, but for DHCP and neighbour discovery, which network managers send by packet sockets.
It has the same two copies as the filter, and the keeper renews both when the links change. The client's account stays exempt, since that is how the client is known.

To repeat the filter's rules at that hook would need the transport header, which some kernels misplace there. To list the allowed kinds of frames would cut off links that we cannot try, such as modems' and PPPoE.

**Cost.** Guests cannot reach one another through the machine's bridge either. Traffic control sees our mark in place of the user's.
Before Linux 5.16 there is no such hook, and `up` says so. A new link is open until the keeper has seen it.

**Tests.** `test_a_packet_socket_can_ask_for_a_lease_and_no_more`, `test_a_guest_on_the_link_is_blocked`, `test_both_filters_follow_new_and_renamed_links`.
