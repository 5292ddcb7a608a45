# Bug 1130: a tap that started from an old disk was ready too soon

**Found by** a developer (a model), who looked for the cause of [bug 970](0970-returning-tap-missed-a-relay.md) elsewhere. It was shown in a unit test only.

**How it showed.** A tap with no witness starts empty, with a fleet file and a record from before some relay was added. It was ready at once, and let the decoys of that relay's flows be heard.

**Cause.** It took the word of all shards that it listed for the word of all shards. The record guards against an old fleet file, but nothing guarded against an old record too.

**Fix.** A shard's ping has a digest of the relays that it lists. A shard whose digest is not the tap's cannot vouch for the fleet, like one that has just restarted.
The digest has 16 bits, as the roster has, and lies where 0.5.0 reads nothing that it acts on. It cannot help if all the relays that the tap lists have that same old list.

**Cost.** A tap that has no witness, and missed a new relay while it was down, holds connections back until `refractctl apply`, or for 270 s.

| Option that lost | Why |
|---|---|
| A shard stops vouching for 270 s when a relay is added | The disk can be older than that. |
| Relays count in the roster | A tap that missed a `relay add` would stop all handoffs. |

**Tests.** `Readiness.ATapThatStartsFromAnOldDiskWaitsForARelayThatItDoesNotList`, which fails without the fix, and `Readiness.AWitnessTellsAnEmptyTapTheFlowsOfARelayThatItDoesNotList`.
