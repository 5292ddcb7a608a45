# Bug 1327: after `down`, one packet shows a neighbour that the client has run (open)

**Found by** a tester (a model), in the fix of [bug 1204](bug-1204-one-packet-shows-the-client-after-down.md).

**How it showed.** A neighbour who asks from 240.0.0.0/5 gets no answer to a broadcast or multicast, from a service's second port, or to a packet whose TTL ends here. One who asks from elsewhere does.

**Cause.** The filter that `down` leaves lets only tracked replies reach that range. The others look like the datagrams of a program that has kept a made-up address, and those would show the client to a censor who only watches.

**Lead,** untried: retire only the addresses that were given out since the machine started, by a routing rule for every socket. That would end bugs 1121 and 1123 too, and need no filter.
A neighbour could still find them with some tens of thousands of packets, and the name server's fixed address with one.

**Test,** expected to fail: `test_a_service_answers_such_a_neighbour_from_a_second_port`.
