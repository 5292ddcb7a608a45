# Bug 1030: blocking the bundle's decoys locks a tenth of users out (open)

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** With 400 decoys on mixed routes, twelve users browsed for 90 s, and the censor then dropped the first 48. In four runs, 5 of 48 users got no further page. A restart did not help.

**Cause, by reading.** A decoy of the catalogue can be used only once its starter has come through the tunnel. For a kind that works, that is fetched only for a challenger, and `Candidates` names none once four of the kind have worked.
One early failure starts four trials, all from the bundle. Untried listings and starters are not stored.

**Lead, untried.** As for [bug 1043](bug-1043-no-spare-beyond-the-bundle.md): keep and store the starters of a few decoys from beyond the bundle.

**Test.** `WorkingSet.AUserWhoseOnlyDecoyGoesHasASpareFromBeyondTheBundle` is the expected failure.
