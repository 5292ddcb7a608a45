# Bug 5405: a tap takes fewer shards than it has places (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** With 150 relays of 24 shards, 3,601 peers in all, a tap does not start, though it is said to know 4,096. `refractctl check` and `refract-tap --check` both pass. With 2,401 it starts.

**Cause.** `Shared::place_of` tries only 32 places of a table that is then 88% full.

**Fix.** A table by node and shard gives each peer's place, with no search. The fleet file's reader refuses more than 4,096 in all, so both checks do. A hash table of twice the size would still have failed for some ids.

**Cost.** 512 KB at each tap, and an empty start at the upgrade.

**Tests.** `*PeerPlaces.ATapTakesTheLargestFleet*`, `*PeerPlaces.NoIdPassesForAnother*` and `Fleet.HasNoMoreShardsThanATapCanKnow`.
