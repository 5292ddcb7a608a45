# Bug 1475: anyone with a client can misuse the station

**Found by** a reviewer (a model), by reading [the threat model](../docs/threat-model.md), [overload](../docs/overload.md) and [bug 67](bug-067-abandoned-lookups.md). It was once listed as K55.

**How it shows.** Anyone with a client can load the station to its limits, send UDP to hosts that never answer, exceed a small seat's size, learn all decoys or plant names in a census. Over 8,192 lookups at once on a shard can make other users' fail.

**Cause.** Users have no accounts, so limits bind a tunnel and not a person.

**Not fixed.** No fix was tried.

**Test.** None yet.
