# Bug 1470: calls are late with download-only decoys, and starve under rationing

**Found by** a reviewer (a model), by reading [datagrams](../../decisions/datagrams.md) and [overload](../../../docs/design/overload.md). It was once listed as K39.

**How it shows.** With decoys that take only GET, 18% of a call's large datagrams were late, with lapses of 1 to 5 s. Under rationing a call starves between turns.

**Cause.** Datagrams go up only in the room that visits to the decoys offer, and a seat gives its turns to pages. This was not traced further.

**Not fixed.** No fix was tried.

**Test.** `DownloadsOnly.ACallsLargeDatagramsAreOnTime` is expected to fail. It does not show the case of rationing.
