# Bug 127: a bundle that could not be written was lost

**Found** by an independent tester (a model) that tested the client and the relay's way out.

**Showed** when the user's disk was full for a few seconds as a new bundle came. The client ran on with it, and after `key retire` and a restart was locked out.

**Cause.** Each file got one try. The client had taken the serial, so it never asked again.

**Fix.** `Saver` keeps the newest failed write of each name, and tries again every 5 s and on exit.

**Test.** `Saver.WritesTheNewestOfEachNameOnceTheDiskHasRoom`.
