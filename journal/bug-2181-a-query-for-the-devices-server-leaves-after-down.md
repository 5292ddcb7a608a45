# Bug 2181: after `down`, a query for the device's name server leaves in the clear (open)

**Found by** a reviewer (a model). A test had demanded that an address which was never given out stays off the link, until the fix of [bug 1327](bug-1327-a-broadcast-shows-the-client-after-down.md).

**How it shows.** A program that has kept 240.0.0.2 as its name server asks it after `refract-device down`. The datagram reaches the link, so a censor who only watches can tell that the client has run.

**Cause.** `down` retires that address only if `/etc/resolv.conf` names it.

**Not fixed.** No fix was tried. Bug 1327's entry counted this as a cost: if the address were always retired, a neighbour could tell the same with one packet from it.

**Test,** expected to fail: `test_a_query_for_the_devices_name_server_stays_off_the_link_after_down`.
