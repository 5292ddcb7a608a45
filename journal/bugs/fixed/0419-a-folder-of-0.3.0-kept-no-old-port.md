# Bug 419: with a folder of 0.3.0, a wrong port or address still locked a user out

**Found** by an independent tester (a model) that tried to break the fixes of bugs 391 and 395, on the real programs.

**Showed** for a user who reached only `app`, one of two decoys, and had loaded pages with 0.3.0. The first run of 0.4.0 was given by hand a bundle with a wrong port or address for `app`, which the operator then corrected.
The user got no page, also after a restart. With 12 decoys, or after one run of 0.4.0 with the old bundle, they got one.

**Cause.** An address or port was withdrawn only from a site with a noted round trip. Among eight decoys or fewer 0.3.0 notes none, and `given.bundle`, which had the right port, was then replaced.

**Fix.** Any site of a bundle keeps what a list takes from it, as it has been kept whole since [bug 365](0365-untried-decoy-was-dropped.md). `decoys` has an entry for a site with a withdrawn address even if it has not been tried. The layout is as it was.
The tester's script then got a page in both runs, for the port and for the address. The build before the fix of bug 391, in the same lab, got none.

**Cost.** A user who cannot otherwise load a page also dials a bundle's former addresses and ports that never worked for them, four of each family at most.

**Test.** `Relisting.SoAreTheyIfNothingIsKnownOfTheSite`.
