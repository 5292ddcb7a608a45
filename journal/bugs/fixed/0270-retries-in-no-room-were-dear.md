# Bug 270: each retry in `no room` cost tens of megabytes

**Found** by an independent tester (a model) that tried to break the fix of bug 227, which caused it.

**Showed** while only a site for uploads worked: each try after a pause of 30 s cost 8 to 34 MB, and was then reset.

**Cause.** For the 5 s in which better decoys are tried, the page was served like any backlog: at any price, and the profiles that waited beside it too.

**Fix.** In that time no room is bought for a backlog of 16 KB or more downward, and in `no room` never for profiles. Uploads and short answers are served as before.
To hold new streams back until a trial has succeeded would be cheaper still, but would refuse uploads, which work.

In the model, at 2 Mbit/s, three retries took 52 visits of 150 KB, and now 14. It was not measured again on the real programs.

**Test.** `OnlyUploadsWork.AndCostsLittleWhileTheCauseLasts`.
