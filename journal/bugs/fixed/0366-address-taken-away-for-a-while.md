# Bug 366: a site that lost an address for a while locked its users out

**Found** by the model that fixed bug 355, by reading.

**Showed** in the lab for an IPv4 user who reached only `app`. The site lost its IPv4 address for 9 s while the user was connected. The user then got no page, also after a restart.

**Cause.** As in bug 192: the last flows brought the bundle that lacked the address, and only that address led to a later one. The fix of bug 113 keeps addresses only if no decoy at all has one of their family.

**Fix.** Addresses that a list takes from a decoy that has worked are withdrawn, as a whole decoy is, and forgotten by the same test. Their decoy counts toward that test only once it works at a listed address.
`decoys` holds them in the listing that a bundle's decoy had left empty, which 0.3.0 passes over.

**Cost and limit.** A user who cannot otherwise load a page goes on dialling the old address, whoever has it now. A decoy that proves its new address itself is set up twice, and fetches its profile twice.
Four withdrawn addresses of each family are kept. Until bug 395 was fixed, only four of each family outlasted a restart for a site outside the bundle.

**Tests.** `Relisting.AnAddressThatIsTakenAwayIsKeptUntilAListedOneHasWorked` and `.SoIsOneThatTheCatalogueTakesAway`.
