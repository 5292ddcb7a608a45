# Bug 355: a site that gained an address was gone after a restart

**Found** by an independent tester (a model) that tested the client.

**Showed** for a user whose only working decoy came from the catalogue. After the site had gained an address it was missing from `decoys`, and the next run had no way in.

**Cause.** Any change of a decoy's addresses made it untried, and only tried ones are stored.

**Fix.** Other addresses clear a decoy's failures, and leave it known to have worked.

The same loss had a second way, found by reading: a withdrawn decoy with more than eight addresses was stored as a listing that the next run refused. It is now stored with four of each family, as relays list it.

**Cost.** A site that has moved out of the user's reach counts as working until it has failed.

**Tests.** `Relisting.ASiteThatGainsAnAddressIsStillThereAfterARestart` and `.SoIsAWithdrawnOneWithMoreAddresses*`.
