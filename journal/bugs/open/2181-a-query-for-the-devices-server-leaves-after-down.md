# Bug 2181: after `down`, a query for the device's name server leaves in the clear (open)

**Found by** a reviewer (a model). A test had demanded that an address which was never given out stays off the link, until the fix of [bug 1327](../fixed/1327-a-broadcast-shows-the-client-after-down.md).

**How it shows.** A program that has kept 240.0.0.2 as its name server asks it after `refract-device down`. The datagram reaches the link, so a censor who only watches can tell that the client has run.

**Cause.** `down` retires that address only if `/etc/resolv.conf` names it.

**Not fixed.** A developer (a model) tried three routing rules after `down`, on the test's link. A neighbour sent from port 53 of 240.0.0.2.

| Unreachable | The query leaves | A closed port answers | A service answers | It does so from a second port |
|---|---|---|---|---|
| Nothing, as now | yes | yes | yes | yes |
| 240.0.0.2 | no | no | no | no |
| Its UDP port 53 | no | yes | no | no |
| That, from an unbound socket's ephemeral port | no | yes | yes | no |

Each stops the query, and brings back a form of bug 1327: one packet from a known address shows that the client has run.
No rule on addresses and ports can do better, since the query and the answer from a second port are the same call on the same kind of socket, as in [bug 1840](1840-a-scan-finds-the-retired-addresses.md).
The last rule would expose every machine with such a service. The leak takes a program that was given the address by hand, or by an `/etc/resolv.conf` that was changed back before `down`.

A lead that narrows it: give systemd-resolved a random address from the retired range as its server. It was not built, since the lab has no systemd to try it with.

**Test,** expected to fail: `test_a_query_for_the_devices_name_server_stays_off_the_link_after_down`.
