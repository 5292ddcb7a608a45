# Bug 1043: beyond 48 decoys, replacing one locks its user out

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** The bundle's 48 decoys were blocked, and the 49th served a user. The operator listed a 50th, and removed the 49th a minute later. No page came in 90 s, in 4 of 4 runs.

**Cause, by reading.** A change beyond the 48th signs no bundle, so the client asks for the list only hourly. And it fetches a starter only when it wants to try that decoy, by which time it has no way to.

**Fix.** A relay remembers which part of the catalogue a tunnel has, and sends a changed one with its next flow, unless its seat is small. A client of 0.5.0 takes it too. The client then fetches [spares](1030-catalogue-is-no-fallback.md) from it.
In one run of the tester's script all 19 pages came after the removal.

**Cost.** After a reload each tunnel in use has its part written out once, and is sent up to 256 listings if that has changed.

**Tests.** `MessengerTest.AChangedCatalogueComesUnasked*` and `WorkingSet.AUserWhoseOnlyDecoyGoesHasASpare*`.
