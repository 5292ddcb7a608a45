# Bug 192: a site that was unlisted for a day locked its users out for good

**Found** by an independent tester (a model) that tried the operator's tools.

**Showed** for a connected user whose only working decoy failed one survey. The next survey listed it again, but the client said `no station on this network`, also after a restart.

**Cause.** The site's last flows brought the bundle that lacked it, and the client forgot it. Only a tunnel brings a later bundle, and only that site led to one.

**Fix.** A decoy that has worked and is left out of a bundle or catalogue is kept, as withdrawn, until a listed one works. As a rule one already does, and it goes at once.
It is stored whole in `decoys`, as catalogue sites are, with one more bit.

**Cost.** An unlisted site still gets plain visits from users who have no other way in. At first so did one that had opted out: see bug 221.

**Tests.** `RefreshTest.AUserWhoseOnlyDecoyIsUnlistedForADayComesBackByIt`. `AnUnlistedDecoyIsLeftAloneForGoodOnceAnotherHasWorked` guards the other side.
