# Bug 1840: after `down`, a scan finds the retired addresses (open)

**Found** by a model, while mending [bug 1327](../fixed/1327-a-broadcast-shows-the-client-after-down.md). At least 1,024 addresses in a row get no answer. A neighbour who sends from every 1,024th of 240.0.0.0/5 finds them within 131,072 packets, until the machine restarts.

**Cause.** A service's answer from a second port, and the datagram of a program that has kept the address, can be the same bytes from the same kind of socket. So one of the two adversaries must win.
We chose to give nothing to the censor who only watches. A filter could let the kernel's own answers pass, but goes with a firewall's reload, which was bug 1121.

**No fix is possible.** Scattering the addresses gains nothing: 1,024 among 2^27 are met within the same 131,072 packets. To retire only those that were really used would shrink the gap, but not close it.

**Test,** expected to fail: `test_a_neighbour_who_hits_a_given_address_is_answered_after_down`.
