# Bug 1122: the block sees only the IP layer (open)

**Known** since the mode was built. Root's packet sockets and bridged guests send directly, as does all that runs under the client's account.

**Cause.** Their frames pass none of the filter's hooks.

**Lead,** untried: a chain on each link's egress hook, which needs Linux 5.16. It must let DHCP clients' and Wi-Fi supplicants' frames pass, and be there before a new link's first frame.

**Test,** expected to fail: `test_a_packet_socket_is_blocked`.
