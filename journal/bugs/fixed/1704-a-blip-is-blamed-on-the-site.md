# Bug 1704: a blip of the uplink with ICMP errors was blamed on the site

**Found by** a tester (a model), on the running programs.

**How it showed.** For half a second a relay's uplink answered with "network unreachable". Dials to a sound site got SOCKS 4.

**Cause.** Any answer since the dial began showed that the way out works, though it came after the blip, or was on its way before it.

**Fix.** A failed dial waits until a connection that began no earlier has been accepted, and is then tried once more. One that took over 10 s is not, since TCP has repeated its SYN.
A first version tried again only if a probe had been turned back too. That misses a blip which ends before the probe leaves.

**Cost.** A site that refuses gets a second SYN, and the error comes one round trip later.

**Tests.** `TwoFamilies.NorIsOneThatDoesSoForAMoment` and `.NorIfNoProbeMeetsIt*`.
