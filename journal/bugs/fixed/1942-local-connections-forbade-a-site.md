# Bug 1942: connections within a relay's host forbade a sound site

**Found by** a tester (a model), on the running programs, while trying to break the second fix of bug 43.

**How it showed.** After 2,000 short connections from the host to a port of its own address, 43 of 600 dials to that port of a site elsewhere got SOCKS 2. There was no NAT.

**Cause.** The search for a dial's other end took any socket with the right addresses for it, even one that an older connection had left in TIME-WAIT.

**Fix.** The same search is made before the dial, and a source port for which it finds something is passed over. Ignoring TIME-WAIT would have missed older sockets in other states.

**Cost.** Two more questions to the kernel for each port tried, and a route lookup for each dial unless egress addresses are set. This was not timed. Ports that such connections hold are lost to dials to the same port number meanwhile.

**Test.** `Scarcity.AnOlderConnectionWithinTheHostIsNotTakenForALoop`.
