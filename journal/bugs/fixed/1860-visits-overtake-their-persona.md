# Bug 1860: a new persona's visits could follow the old one's hello

**Found** by a tester (a model), by reading.

**Showed** in the test below.

**Cause.** A relay announces a bundle to a few clients at a time, but deals the new profiles at once.

**Fix.** By the rule of [bug 1743](../open/1743-a-new-persona-locks-catalogue-users-out.md), an early starter gets its own hello. A share or profile of another persona than the decoy's starter is passed over.

**Left.** Clients of 0.5.0 do as before.

**Test.** `Relisting.VisitsThatOvertakeTheirPersonasBundleAreNotPlayed`.
