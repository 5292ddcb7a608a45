# Bug 6100: a firewall that drops at the relay's device ends a stream in 8 s (open)

**Found by** a developer (a model), by reading `tcp_send_probe0`, and then shown in a namespace on Linux 7.3.

**How it shows.** An nftables chain on the `egress` hook drops all that the relay's host sends. A stream that writes meanwhile gets an error after 8 s, and its bytes are lost. A plain socket does the same. Drops on the `output` hook, a missing route and losses beyond the host are waited out.

**Cause.** Linux takes such a drop for a full queue. It then probes every 500 ms with no back-off, and gives up after `tcp_retries2` probes. No socket option changes that count.

**Not fixed.** The relay learns of it only after the kernel has the bytes. One idea was not built: to set `SO_DONTROUTE` between its own tries, so that the kernel's probes fail for want of a route and back off. By then some probes are spent, and IPv6 would need another way.

**Test.** `OutageTest.BytesOutlastAFirewallThatDropsThemAtTheDevice` is expected to fail.
