# Bug 1309: a short outage of the uplink moved a working call

**Found by** a tester (a model), on the running programs.

**How it showed.** A name listed another server at each lookup. After an outage of 12.5 s the first server answered six or seven datagrams, and all later ones went to the second.

**Cause.** The silence started a lookup, whose late answer replaced the address though that had answered meanwhile. An empty answer, or one whose A record was lost, also dropped the address.

**Fix.** An address that has answered since the lookup began is kept. The lookup may also win that race, so one that took over a second, or lacks a family that the name had, counts only the second time with no answer from the peer between.
Never believing an answer with no A record would tie a name that has moved to IPv6 to its dead address for good.

**Cost.** In those cases a name that has really moved is followed one lookup later, which is 10 s for a steady sender. [Bug 1476](1476-an-outage-that-ends-just-before-a-lookup.md) is left.

**Tests.** `SilentPeerTest.*`.
