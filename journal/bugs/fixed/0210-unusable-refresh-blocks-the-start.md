# Bug 210: a stored refresh that could not be used kept the client from starting

**Found** by an independent tester (a model) that tested the client.

**Showed** when the user's bundle had roots, the refresh had none, and the system's could not be read at a later start.

**Cause.** Only a refresh that did not parse was left out.

**Fix.** The client tries the next older bundle whenever it cannot start with one, and names the file and the cause. The refresh stays stored for the next start.

**Test.** `StateFolderTest.ARefreshThatTheClientCannotUseIsLeftOut`.
