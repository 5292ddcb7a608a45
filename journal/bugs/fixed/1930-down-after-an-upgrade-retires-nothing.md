# Bug 1930: `down` after an upgrade retired no address

**Found by** a tester (a model), in the fix of [bug 1327](1327-a-broadcast-shows-the-client-after-down.md).

**How it showed.** After 0.5.0's `up` and the new `down`, packets for a kept made-up address reached the wire.

**Cause.** 0.5.0 notes no start of the count, and sets no rule 78.

**Fix.** A new block always has a note, if only an empty one. For a block without one, the count is taken to start where the range does. `down` adds rule 78.

**Cost.** Up to half of the range is then retired until the machine restarts, or all of it if the count is not found. So [a neighbour's scan](../open/1840-a-scan-finds-the-retired-addresses.md) needs only one packet.

**Test.** `test_addresses_are_retired_after_an_upgrade`.
