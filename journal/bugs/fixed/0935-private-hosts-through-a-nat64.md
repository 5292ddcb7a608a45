# Bug 935: users reached private IPv4 hosts through the NAT64 of a relay's network

**Found** by an independent tester (a model), on the real programs.

**Showed** with a translator that had a prefix of its network's own. 10.9.8.7 was refused, but that prefix with 10.9.8.7 in it gave the private server's answer, by TCP and by UDP.

**Cause.** The policy judged the address as written, and knew only the fixed ranges that embed an IPv4 address.

**Fix.** An IPv6 address must also pass as every IPv4 address that it can stand for: in the six forms of RFC 6052, and as 6to4, Teredo and ISATAP. That covers `egress.deny`, the fleet's nodes and the host's own addresses too.
A form counts if its reserved bits are zero. A translator may ignore those bits, so within the /29 of the relay's own IPv6 address every form counts.

| What lost, on paper | Why |
|---|---|
| Asking the resolver for the prefix (RFC 7050) | The tester's network had no DNS64, and a relay may use a resolver elsewhere |
| A setting for the prefix | The default would stay open |
| Every form, everywhere | 7% of IPv4 is private or reserved, and an address has six readings, so about a third of random IPv6 addresses would close |
| Testing a prefix with a decoy's address in it | One lost SYN would open it |

**Cost.** An ordinary IPv6 address that happens to read as a closed IPv4 one is refused, unless `egress.allow` lists that single address. By arithmetic that is 3 in 10,000 random ones, and a third of those in the relay's own /29.
[Bug 1224](../open/1224-ordinary-ipv6-sites-are-refused.md) has since narrowed that elsewhere. A name's other addresses still serve. Each IPv6 dial or datagram takes up to seven more route lookups, and usually one.

**Second fix.** Irregular forms also count wherever else a translator is known or likely: in `64:ff9b::/96`, in the /29 of the relay's `egress_addresses` and `public_addresses`, and behind any prefix that its resolver has named (RFC 7050).
The resolver's word only closes addresses, so a network without DNS64 is as safe as before. It costs each shard a lookup every 10 minutes.
`64:ff9b:1::/48` was left out: its prefixes have any length, and under one like `64:ff9b:1:fffe::/96` another length's reading would close every address.

**Left.** A translator outside those /29s that the resolver does not name, and that both reaches private hosts and accepts nonzero reserved bits. The address alone cannot tell it from an ordinary host. Its prefix in `egress.deny` closes it.

**Closed by configuration.** The operator must now [state each NAT64](0043-own-host-behind-a-nat.md) for a new relay, so the setting's default is no longer open. Behind a prefix that is stated for any relay, every form counts on all of them.

**Tests.** `test_a_relay_learns_its_nat64s_prefix_from_its_resolver` and `TranslatorTest.*`, above all `NorBehindAPrefixThatIsStatedForAnyRelay`.
