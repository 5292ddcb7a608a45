# Bug 932: with a dead resolver, names got the wrong error late, and addresses were refused too

**Found** by an independent tester (a model), on the real programs.

**Showed** when the one resolver of two relays was paused. Names got SOCKS 3, mostly after 45 s, and so did 9 of 55 streams to a plain address.

**Cause.** A dead resolver was treated as a dead uplink. Every relay sent its users away and took no new ones, so they had no tunnel at all.

**Fix.** Such a relay takes users, but reports itself so unfit that taps choose it last. A tunnel that began after the verdict therefore has nowhere better to go, and gets SOCKS 1 for names.
An older one is sent elsewhere when it needs a name, and so is the newer one after 2 minutes. An association whose lookups fail, and whose peers are silent, follows the same rule.

**Cost.** A user's first name waits about 7 s for each relay that has yet to find out. While all resolvers are dead, a user of names makes a new tunnel every 2 minutes.
An ending that says both "try elsewhere" and why would save both, but released clients know none.

**Tests.** `UplinkTest.ADeadResolverAffectsOnlyNames*` and `.AnAssociationThatNeedsADeadResolver*`.
