# Bug 1029: a bundle near 4 MB was refused once it had been mailed

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** Quoted at 72 columns, it was over the limit for its file, though `refractctl` opened it.

**Cause.** The parser allowed for what mail adds, and the three readers of the file did not.

**Fix.** All four use one limit.

**Test.** `StateFolderTest.KeepsABundleThatMailHasMadeLongerThanTheLimit`.
