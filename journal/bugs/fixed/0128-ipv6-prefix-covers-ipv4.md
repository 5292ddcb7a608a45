# Bug 128: `::/0` covered IPv4 in the egress policy

**Found** by an independent tester (a model) that tested the client and the relay's way out.

**Showed** both ways. In `egress.deny` it shut all of IPv4, and in `egress.allow` it opened IPv4's private ranges and loopback.

**Cause.** IPv4 addresses are stored mapped into IPv6, and a prefix was compared without its family.

**Fix.** The policy compares families. `Prefix::contains` stays as it was on purpose: a tap whose `clients` has `::/0` has always been told of IPv4 flows too, and to
narrow that under a running station would let decoys be heard.

**Test.** `EgressPolicy.AnIpv6PrefixCoversNoIpv4Address`.
