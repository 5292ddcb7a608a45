# Bug 5405: a tap takes fewer shards than it has places (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** With 150 relays of 24 shards, 3,601 peers in all, a tap does not start, though it is said to know 4,096. `refractctl check` and `refract-tap --check` both pass. With 2,401 it starts.

**Cause.** `Shared::place_of` tries only 32 places of a table that is then 88% full.

**Not yet tried.** A table of twice the size, and the same test in both checks. That changes the layout of a tap's state, so each tap would need an empty start. It waits for a release that needs one anyway.

**Test,** expected to fail: `*PeerPlaces.ATapTakesAFleetOfNearlyAsMany*`.
