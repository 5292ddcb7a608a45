# Bug 365: a bundle took away a decoy that the client had not tried yet

**Found** by an independent tester (a model), by reading the fix of bug 300. It was shown only in a unit test.

**Showed** when a refreshed bundle left out a site that had not worked in this run, and the listed ones could not load a page. The site was gone for good, though with the old bundle it would have served once it was listed again.

**Cause.** Only decoys that had worked were kept as withdrawn. With eight decoys or fewer, that one has worked is not even stored until a list arrives.

**Fix.** Any decoy of a bundle is kept and stored until the listed ones that work can load a page. One of the catalogue must still have worked, since a relay can list any number.

**Cost.** Users who cannot load a page also try unlisted sites that never worked for them. Among more than eight decoys, such a site lost its starter when it was dropped for failing: [bug 428](0428-withdrawn-site-lost-its-starter.md).

**Test.** `Relisting.ASiteThatABundleLeftOutBeforeItWasTriedIsKept`.
