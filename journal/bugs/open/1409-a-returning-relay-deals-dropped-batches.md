# Bug 1409: a relay that was away deals batches that no successor has (open)

**Found** by a developer (a model), by reading; once listed as K21. A unit test shows its end.

**Shows** when a relay returns after hours, and dies again before the next round of batches reaches it. Its flows are then reset, where others get a normal close.

**Cause.** It deals batches that the others have [dropped](../../decisions/shares.md). Without the visit a successor knows neither the decoy's next records nor where a half-sent one ends.

**Narrowed.** A relay that was away has no tunnels, and taps now [give it none](1472-an-unfit-relay-still-draws-users.md) while its last round is older than half of the relays have, unless those are crowded or refuse.

**Left.** To that relay, its absence looks like an operator who has stopped the rounds. If it dealt no old batch, such a station would play only its listed profiles, which is a tell with no fault.
`refractctl` could send the present round as soon as a relay is back.

**Test.** `UnknownVisit.EndsWithoutAReset`, expected to fail.
