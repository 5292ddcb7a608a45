# Bug 221: a site that had opted out still got visits

**Found** by the model that fixed bug 192, by reading its own change.

**Showed** for a user whose only working decoy opts out: the client kept it as withdrawn, and went on visiting it.

**Cause.** A bundle did not say why a site had gone, so an opt-out looked like a passing absence.

**Fix.** The bundle has a mark for each starter of a site that has opted out, and the client forgets a decoy whose starter matches, be it from a bundle, the catalogue or the state folder.
The marks travel as a decoy with no address, which 0.3.0 passes over, so the format's version stays.

| Option that lost | Why |
|---|---|
| Names, or their hashes | A censor could test guesses, and learn of former decoys that it had never seen. Only one who holds the starter can match a mark. |
| Mark the passing absences instead | Every survey would sign a bundle, and bug 192 would stay for users of older stations. |

**Cost.** A user whose only way in opts out is cut off, as in 0.3.0.

**Tests.** `RefreshTest.ASiteThatHasOptedOut*` and `AWithdrawnDecoyThatOptsOutLater*`, `Bundle.CarriesOptOuts*`, `test_a_site_that_opts_out_leaves_the_bundle_for_good`.
