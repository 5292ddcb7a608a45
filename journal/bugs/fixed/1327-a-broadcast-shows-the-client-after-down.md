# Bug 1327: after `down`, one packet shows a neighbour that the client has run

**Found by** a tester (a model), in the fix of [bug 1204](1204-one-packet-shows-the-client-after-down.md).

**How it showed.** A neighbour who asks from 240.0.0.0/5 gets no answer to a broadcast or multicast, from a service's second port, or to a packet whose TTL ends here. One who asks from elsewhere does.

**Cause.** The filter that `down` left let only tracked replies reach that range. The others look like the datagrams of a program that has kept a made-up address, and those would show the client to a censor who only watches.

**Fix.** `up` notes where the client's count of addresses stands, and `down` retires only those from there to its end, for every socket. No filter stays, so a reload changes nothing, which ends bugs 1121 and 1123 too.
A routing rule alone would not do: with no route, Linux asks by ARP for a socket that is bound to an interface. An IPsec policy stops that one. If the count has been deleted, all that follows the start is retired.

**Cost.** The addresses that were given out now get no answer at all, where the kernel's used to pass: [bug 1840](../open/1840-a-scan-finds-the-retired-addresses.md).
A datagram for 240.0.0.1 can leave, and one for 240.0.0.2 unless `/etc/resolv.conf` names it. Neither stands for a name, and one packet would find either if it were retired.

**Tests.** `test_a_service_answers_a_neighbour_with_a_made_up_address_after_down`, `test_the_devices_addresses_stay_off_the_link_after_down`, `test_addresses_are_retired_though_their_count_was_deleted`.
