# Bug 1943: a masquerading NAT still leads to a relay's host

**Found by** a tester (a model), on the running programs, while trying to break the second fix of bug 43.

**How it shows.** A NAT whose address nobody has named turns a dial back to the same port of the relay's host, with its inner address as the source. Ten of ten dials read the host's service.

**Cause.** The search for the dial's other end tries two sources, the relay's address and the dialled one. The relay does not know the NAT's inner address.

**Not fixed.** No fix was tried. A search by ports alone walks the kernel's whole table at each dial, and could take a stranger's connection for the loop. Naming the address in `public_addresses` closes the hole.

**Test.** `test_no_byte_reaches_a_relays_host_through_a_nat_that_nobody_has_named[198.19.101.1-10]` is the expected failure.
