# Bug 1743: a change of persona locked out a user who depended on the catalogue

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as `no network` for good, for a user whose bundled decoys were all blocked and who started with the new `bundle.txt`. The fix of bug 1345 caused it.

**Cause.** The client dropped the catalogue's starters, though only a flow could fetch new ones.

**Fix.** A decoy's hello follows its visits. A starter that does not suit the bundle's persona is played with the built-in one that it suits, until the new starter has come. The starter itself tells which, by the test that `refractctl` applies, so nothing more is stored.

**Left.** A starter is still dropped if it suits no built-in persona, as with a captured one that has other HTTP/2 settings, or if the bundle's own starters do not all suit its persona, which only 0.5.0 and earlier signed.

**Cost.** Each bundle's starters are parsed once more.

**Tests.** `Relisting.ACataloguesStarterKeepsItsPersonaUntilItIsFetchedAgain`, `Relisting.ItKeepsItAlsoIfTheBundleComesThroughTheTunnel`. What is left fails as expected in `Relisting.ItKeepsACapturedPersonaToo`.
