# Bug 1522: a user who has no working decoy left cannot get a newer bundle (partly fixed)

**Found by** a reviewer (a model), by reading, and once listed as K48.

**Fixed: a port that is wrong twice.** A decoy kept its last four withdrawn endpoints of each family, so a run of wrong lists pushed the right one out. Now the one that has served keeps a place among the four.
After a restart that is taken to be the oldest.

**Open.** A user is locked out if all the bundle's decoys and [spares](../fixed/1030-catalogue-is-no-fallback.md) have moved or miss the taps, if their profiles are four behind, or if the station's key is retired.
News comes only through a relay, and none is then in reach. Looking a decoy's name up would find one that has moved, but the censor would see the query. That was not tried.

**Tests.** `Relisting.TheOneThatHasServedOutlasts*`. `ClientTest.AUserFindsDecoysThatHaveAllMoved` is the expected failure.
