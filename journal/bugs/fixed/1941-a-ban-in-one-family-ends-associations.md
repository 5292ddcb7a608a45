# Bug 1941: a ban in one family ends associations that only send

**Found by** a tester (a model), on the running programs, while trying to break the fix of [bug 1227](1227-one-family-of-the-uplink-dies.md).

**How it shows.** The decoys ignore only the relay's IPv4 address. An association whose datagrams all arrive, and draw no answer, is reset after 45 s, and `/health` fails.

**Cause.** If nothing else is heard in a family, its ban and its loss look the same to the relay. Before that fix, life in the other family excused both.

**At first it was left.** Judging associations by the whole way out again was weighed, and not built. A call in a family that has really died would then get no error, on a relay however busy.
This bug needs a ban, and a relay that hears nothing at all in that family, and its user is told. So the old bug was worse.

**A narrower attempt failed.** Only an association that had never been answered was judged by the whole way out. That mended this bug's test, but in `SoDoesAnAssociationAndTheNextGoesElsewhere` a call in a dead family got no error.
In both tests the relay sends in that family and hears nothing, so no rule of its own can pass both.

**The fix: no verdict ends an association.** It waits for the way out or the resolver, as a UDP socket does, and only new ones go elsewhere. So a call on a relay whose uplink stays dead gets no error; its program notices the silence, as on any network. `/health` says that no decoy can be reached in that family, which is true.

**Tests.** `TwoFamilies.ABanInOneFamilyEndsNoAssociationThatOnlySends`, `.AnAssociationWaitsForItsFamily*`, `UplinkTest.AnOpenAssociationWaitsForTheWayOut` and `.AnAssociationThatNeedsADeadResolverWaits*`.
