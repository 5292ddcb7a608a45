# Bug 1043: beyond 48 decoys, replacing one locks its user out (open)

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** The bundle's 48 decoys were blocked, and the 49th served a user. The operator listed a 50th, and removed the 49th a minute later. No page came in 90 s, in 4 of 4 runs.

**Cause, by reading.** A change beyond the 48th signs no bundle, so the client asks for the list only hourly. And it fetches a starter only when it wants to try that decoy, by which time it has no way to.

**Lead, untried.** Keep the starters of a few untried decoys, and have relays offer a changed catalogue as they do a bundle.

**Test.** For the second cause, `WorkingSet.AUserWhoseOnlyDecoyGoesHasASpareFromBeyondTheBundle` is the expected failure.
