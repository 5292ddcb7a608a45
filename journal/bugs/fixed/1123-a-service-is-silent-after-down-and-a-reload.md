# Bug 1123: after `down` and a reload, a UDP service ignores a made-up address

**Found** by a model, while mending [bug 1204](1204-one-packet-shows-the-client-after-down.md). A neighbour who asks from 240.0.0.0/5 and from elsewhere can so tell that the client has run.
It takes a service that answers from an unbound socket, and a firewall that lets the question in.

**Cause.** The reload deletes the table that knows answers. Routes cannot tell them from the datagrams of a program that has kept a made-up address, and so turn both back to this machine.
To let both out would show the client to a censor who only watches.

**Fix.** That of [bug 1327](1327-a-broadcast-shows-the-client-after-down.md): only addresses that were given out are retired.

**Test.** `test_a_service_answers_a_neighbour_with_a_made_up_address_after_down[nft flush ruleset]`.
