# Bug 939: a UDP socket never followed a name to its new address

**Found** by an independent tester (a model), on the real programs.

**Showed** when a server moved: a socket that kept trying sent to the old address for the 341 s that were watched, while a new socket found the server.

**Cause.** Each datagram renewed the name's address, whether or not anything answered.

**Fix.** A name that has been sent to for 10 s with no answer is looked up again, while its datagrams go on. It keeps its address if that is still listed, or if the lookup fails.
Following the record's TTL lost on paper: servers that list other addresses each time would move a working call.

**Cost.** A lookup every 10 s for a name that never answers. A one-way sender may move when the name's list changes.

**Tests.** `PeerTableTest.ItFollowsANameThatHasMovedAndFallenSilent` and `.ACallStaysWith*`.
