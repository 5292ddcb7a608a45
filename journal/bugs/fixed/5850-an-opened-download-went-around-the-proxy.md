# Bug 5850: a download that was opened went around the proxy

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A saved article, opened from the safe Firefox's list, appeared in the user's ordinary Firefox. That looked up the blocked site in the clear.

**Cause.** Firefox gives the file to the desktop's default program, whose running instance never saw our environment.

**Fix.** On Linux the browser has [a desktop of its own](../../decisions/the-safe-browsers-desktop.md), where the only program shows a warning in the safe browser, with a link to the file. Windows still has the bug, as [6160](../open/6160-windows-opens-downloads-and-shortcuts-unprotected.md).

**Cost.** A file that the browser cannot show must be opened from a file manager.

**Tests.** `test_firefox_gives_no_download_to_another_program`, `test_what_chromium_opens_is_named_in_a_notice_that_leads_to_it`
