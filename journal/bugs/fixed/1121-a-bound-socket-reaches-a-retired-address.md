# Bug 1121: after `down` and a reload, a bound socket reaches a made-up address

**Found** by a model, while mending [bug 951](0951-down-resets-in-the-clear.md). It takes `down`, then a reload of the firewall, and a program that has kept such an address and binds the real one or the interface.

**Cause.** The reload deletes the table that retires the addresses, and the routing rule covers only unbound sockets. That entry has the two wider designs, and what each would break.

**Fix.** That of [bug 1327](1327-a-broadcast-shows-the-client-after-down.md): nothing that `down` leaves is in the firewall.

**Test.** `test_a_bound_socket_reaches_no_made_up_address_after_down`.
