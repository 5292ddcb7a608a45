# Bug 5501: an upload that follows a download crawls (fixed)

**Found by** a tester (a model) of 3222be88.

**How it showed.** On surveyed sites a program fetched 15 MB and at once sent 2 MB. After 120 s a third had arrived. With a pause of 5 s in between, all did in 55 s.

**Cause.** The whole burst's totals made it a download, and the unsent upload kept the burst alive. So every flow waited for the budget of ports, though nothing was coming down.

**Fix.** A transfer's direction is that of the bytes that wait now, or were written in the last second or so. The tester's upload took 42 s.

**Cost.** None in the model.

**Test.** `Uploads.OneThatFollowsADownloadWaitsForNoPort`.
