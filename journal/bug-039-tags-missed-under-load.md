# Bug 39: tags are missed under a flood or at full load

**Found** by the project's own runs at scale, and the flood by a reviewer (a model), by reading.

**Showed** as two thirds of the replayed hellos unchecked at 535,000 a second, and 0.05% of tokens lost with nothing shed. Such flows stay plain, which is safe.

**Cause.** Those two were not traced. The third case is by design: the handshake cache overwrites itself, so a flood of SYNs between a user's SYN and its hello makes the tap forget the connection.

**Open.** A bounded cache cannot tell a flood's SYN from a user's. No fix was tried.

**Test.** `Path.AHelloIsCheckedThoughAFloodOfSynsCameBeforeIt` in `tests/tap/known_bugs_test.cpp`, a strict expected failure. The first two need the load of `./run bench tap` or of a fleet.
