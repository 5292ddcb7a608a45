# Bug 431: a survey's browser sent POSTs before its filter had loaded

**Found** by one run of the lab tests on a busy machine: `test_a_pages_scripts_send_only_get` saw a POST in the site's log.

**Cause.** Chromium reads an extension's rules on a background thread, and opens its first page meanwhile. So the filter of [bug 137](0137-survey-posts.md) won a race, and not always.
Load alone did not show it: 0 of 100 visits, five browsers on four cores. With `strace` delaying the rules' file by 1.5 s, all three POSTs of a page got out in 4 of 4 visits.

**Fix.** A visit starts at `https://filter.invalid/URL`, which resolves to nothing. A rule of the same filter redirects it to the URL. So with no filter there is no visit: 0 requests in those 4.
The site sees the same request as before, in its length and in `Sec-Fetch-Site` (50 of 50).

**What lost.** A start page of the extension's own that waits for the rules: `--dump-dom` ends with the first page, and the visit would be marked as coming from another site. It was not built.

**Cost.** A visit that loses the race is not made, and the profile has one fewer.

**Test.** `test_a_pages_scripts_send_only_get[False]` starts the browser with no filter.
