# Bug 5802: with `roots` set, the survey's browser caches nothing (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** None of 85 visits to one site was a cached one, and 44 fetched one picture twice. None of 142 readers did.

**Cause.** `--ignore-certificate-errors` switches Chromium's cache off.

**Not yet tried.** `--ignore-certificate-errors-spki-list`, together with the fix of bug 5800.

**No test yet.** It takes a survey of dozens of visits by Chromium.
