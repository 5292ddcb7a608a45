# Bug 1473: a relay's trouble passes for the destination's

**Found by** a reviewer (a model), by reading bugs [212](0212-a-relay-with-no-uplink-drew-users.md), [146](0146-egress-address-lacking.md) and [129](0129-slow-a-record.md). It was once listed as K50.

**How it shows.** The destination is blamed if the relay's uplink resets every SYN, if its host has lost an egress address, or if it has only IPv6 and an AAAA record comes late.

**Cause.** A refusal counts as proof that the way out works. Egress addresses are checked only when they are added. AAAA is awaited for only 50 ms after A.

**Fix.** Only an accepted connection is proof. A refusal is passed on once one has been accepted in its family since the dial began, or if the decoys are silent, which an uplink that refuses everything would not leave them.
The dial is then [tried once more](1704-a-blip-is-blamed-on-the-site.md). A lost egress address is a [dead family](1227-one-family-of-the-uplink-dies.md). The resolver waits for AAAA unless the host has a way to the IPv4 address.

**Cost.** On a quiet relay a refusal comes a round trip to a decoy later, and up to a second if refusals follow each other. Under a silent ban it takes up to 8 s.
A ban by resets, or the only decoy's server being down, now looks like a dead uplink to an idle relay, as a [silent ban](0530-a-ban-closed-sound-relays.md) does.

**Second fix.** A firewall that rejects only new connections was still blamed on the sites until three had failed. Such a refusal is now [tried at another relay](1940-a-ban-by-resets-hides-refusals.md), from the first on. A user who finds no other gets the refusal, as from any proxy.

**Tests.** `TwoFamilies.AnUplinkThatResetsEverySynIsNotBlamedOnTheSite` and those after it, up to `EvenByItsFirstDial`; `ResolverTest.NorIsALateIpv6AddressOnAHostThatHasNoIpv4`; and `test_users_leave_a_relay_whose_uplink_is_dead_and_it_comes_back`.
