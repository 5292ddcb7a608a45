# Bug 1129: a server that DHCP names is reached through the tunnel (open but for time servers' addresses)

**Found** by a model, while mending [bug 950](../fixed/0950-a-lease-is-renewed-through-the-tunnel.md). A provider gives each subscriber another public address as time server, and sees which of them a relay asks.

**Cause.** The machine's programs obey the lease, and the device carries their packets like any others. Neither the block nor the client reads the lease.

**Fix.** The device refuses NTP to a public address that no name stands for. DHCP gives a time server only so, and that is the option which chrony and systemd-timesyncd follow unasked. Their own servers have names, and work.
Name servers and private addresses were safe already: no relay hears of them.

**Cost.** A time server that the user gave by address needs a name. If the lease's is the only one, the clock is not set during the block.

**Left open:** names, as DHCPv6 can give for the time, and options that a program must be set to follow. No fix here can be whole.
A lease is usually older than `up`, so it never passes the client, and a program that follows it sends the same packets as one that its user has sent there.
To read leases on the link would help only after a renewal, hours later. To read the files of each network manager would race with the programs, and miss an earlier lease that one of them remembers. Neither was built.

**Tests.** `DeviceTest.NoRelayAsksATimeServerByAddress`. Expected to fail, with a log server: `test_a_server_that_a_lease_names_is_kept_out_of_the_tunnel`.
