# Bug 5500: an upload beside a download waits for its ports (fixed)

**Found by** a tester (a model) of 3222be88.

**How it showed.** Beside a long download, 2 MB took 46 to 51 s to send, against 4 to 6 alone.

**Cause.** All of a tunnel's demand was one need, and a download's need keeps to the budget of ports.

**Fix.** The two directions are two needs. The download's keeps to the budget. Over 4 KB that wait to go up are planned as if they were alone. Less than that rides on the download's flows, or the window updates of ssh and HTTP/2 would lift the budget.

**Cost.** A download now keeps to its ports though much goes up beside it. Before, one that sent a quarter of what it received was not held back.

**Tests.** `Uploads.OneBesideADownloadWaitsForNoPort` and `Uploads.ADownloadBesideOneKeepsToItsPorts`.
