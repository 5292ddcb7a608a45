# Bug 256: a catalogue could give a client back a site that had opted out

**Found** by a model, by reading the fix of bug 221.

**Showed** in a unit test: a client that has the bundle with a site's mark is sent the catalogue, and then the starter, of a relay that missed that change. It used the site again.

**Cause.** Marks were compared when a bundle or the state folder was read. A catalogue has no starters, so comparing there would find nothing: they come later, one by one.

**Fix.** Marks are also compared when a starter arrives.

**Test.** `OptOutTest.ARelayThatMissedTheChangeCannotListTheSiteAgain`.
