# Bug 356: two source addresses passed for a change of network

**Found** by an independent tester (a model) that tested the client.

**Showed** on a machine that reaches some decoys from one address and some from another. The client kept forgetting which decoys had failed, and searched anew.

**Cause.** Each connection's source was compared with that of the one before, whatever its decoy.

**Fix.** The client remembers the last decoy of each source. The network has changed only if the kernel would now reach that decoy from another address, or not at all. It asks by connecting a UDP socket, which sends nothing.

**What lost,** on paper. Comparing each decoy's source with its own last one misses a new network on which the old decoys cannot be reached.

**Cost.** On such a machine, a route look-up for each connection.

**Tests.** `SourceWatch.*`.
