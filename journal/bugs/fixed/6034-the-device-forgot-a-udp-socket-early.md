# Bug 6034: the device forgot a UDP socket after 150 s

**Found by** a tester (a model), in 0.6.0.

**How it showed.** An answer after 200 s reached a SOCKS socket, and not the device's.

**Cause.** The device had a lifetime of its own.

**Fix.** It uses the relay's five minutes.

**Cost.** Closed sockets hold their associations for twice as long, within the same 48.

**Test.** `ASocketHasOneAssociationAndHearsFromTheAddressItUsed`
