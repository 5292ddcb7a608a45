# Bug 250: a site that was unlisted for a while locked out a user who also reached an upload site

**Found** by an independent tester (a model) that tried to break the fixes of bugs 7 and 192, which together caused it.

**Showed** when `files` was removed for 80 s. Four of five users who reached only it and `photos` were still in `no room` 80 to 200 s after it was back. A restart cured it.

**Cause.** A withdrawn decoy was forgotten once any listed one worked, even one that can bring no page. In `no room` a live tunnel then fetched no newer bundle.

**Fix.** It is kept until a listed decoy works that can bring a page. Trials then find it as soon as it is back.

A bundle that lists a site which the client has never known is [bug 271](0271-no-room-fetched-no-newer-bundle.md).

**Test.** `OnlyUploadsWork.ASiteThatWasUnlistedForAWhileServesAgain`.
