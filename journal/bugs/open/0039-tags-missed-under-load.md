# Bug 39: tags are missed under a flood or at full load

**Found** by the project's own runs at scale, and the flood by a reviewer (a model), by reading.

**Showed** as two thirds of the replayed hellos unchecked at 535,000 a second, and 0.05% of tokens lost with nothing shed. Such flows stay plain, which is safe.

**Cause.** Those two were not traced. The third case is by design: the handshake cache overwrites itself, so a flood of SYNs between a user's SYN and its hello makes the tap forget the connection.

**Open.** A bounded cache cannot tell a flood's SYN from a user's. The relay needs each SYN's headers, and the tag comes only a round trip later, so a cache of *n* loses all but *n* of the SYNs of that time, whichever it evicts.
A mark in the SYN would tell them apart, for the censor too. A larger `max_flows` makes the cache larger. No fix was built.

**Test.** `Path.AHelloIsCheckedThoughAFloodOfSynsCameBeforeIt` in `tests/tap/known_bugs_test.cpp`, a strict expected failure. The first two need the load of `./run bench tap` or of a fleet.
