# Bug 1030: blocking the bundle's decoys locks a tenth of users out

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** With 400 decoys on mixed routes, twelve users browsed for 90 s, and the censor then dropped the first 48. In four runs, 5 of 48 users got no further page. A restart did not help.

**Cause, by reading.** A decoy of the catalogue can be used only once its starter has come through the tunnel. For a kind that works, that is fetched only for a challenger, and `Candidates` names none once four of the kind have worked.
One early failure starts four trials, all from the bundle. Untried listings and starters are not stored.

**Fix.** Once a tunnel has carried a program's bytes, the client fetches the starters of 12 decoys from beyond its bundle, the kinds in turn, and stores them. It visits none until it needs one.
A spare that has failed is replaced. One that failed only in an outage keeps its starter. The layout of `decoys` is unchanged.

**Result.** The tester's script, once: none of 12 users was locked out, and the slowest had a page after 12 s.

**Cost.** Twelve starters, once, in the tunnel and on the disk. A user who is short of room, saves data or has a small seat fetches none meanwhile. One whose spares all miss the taps is still locked out ([bug 1522](../open/1522-no-way-to-a-newer-bundle.md)).

**Tests.** `WorkingSet.AUserWhoseOnlyDecoyGoesHasASpare*` and `.SparesOutlastAnOutageAndARestart`.
