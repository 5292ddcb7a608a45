# Bug 1502: the client read state that later state had replaced

**Found by** a tester and a developer (models), by reading.

**How it showed.** In two unit tests. A false publisher's visits outlived its pin, if it had copied a real starter. On a full disk, an old `spent.spare` hid the day's count.

**Cause.** Only `decoys` went with the pin, and the count was written in place to a file that is not read while the spare exists.

**Fix.** `profiles` goes with the pin too, and the count is written to the file that will be read.

**Test.** `StateFolderTest.SoDoItsVisitsThoughItCopiedAStarter` and `.ASpareHidesNoLaterCountWhenNoFileCanBeMade`.
