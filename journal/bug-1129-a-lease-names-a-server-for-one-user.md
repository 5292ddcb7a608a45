# Bug 1129: a server that DHCP names is reached through the tunnel (open)

**Found** by a model, while mending [bug 950](bug-950-a-lease-is-renewed-through-the-tunnel.md). A provider gives each subscriber another public address as time server, and sees which of them a relay asks.

**Cause.** The machine's programs obey the lease, and the device carries their packets like any others. Neither the block nor the client reads the lease.

**Not fixed.** To refuse all NTP would let the clock drift, and would miss other options, such as a proxy's script or a sign-in page. The untried lead is to read leases, and refuse the addresses and names in them.
Name servers and private addresses are safe already: no relay hears of them.

**Test,** expected to fail: `test_a_server_that_a_lease_names_is_kept_out_of_the_tunnel`. It looks at what enters the device, so a fix inside the client must move it there.
