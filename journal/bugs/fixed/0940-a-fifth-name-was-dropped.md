# Bug 940: an idle relay dropped datagrams to a fifth name

**Found** by an independent tester (a model), on the real programs.

**Showed** with one datagram to each of eight names at once. Four arrived.

**Cause.** An association could have 32 names, but only four lookups, and held nothing for a name that got none.

**Fix.** It may look up all 32 at once, and holds 64 datagrams or 48 KB for them. Names that are being looked up crowd out none that is in use.

**Cost.** One tunnel's associations can have 2,048 lookups under way, where they had 256. A shard has room for 16,384.

**Test.** `PeerTableTest.ADatagramToEachOfItsNamesAtOnceArrives`.
