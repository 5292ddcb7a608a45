# Bug 3700: the visitors' lookups passed for a leak

**Found** by the promise check on [the lasting sites](../../decisions/long-connections.md#under-crashes), which counted 281 packets sent straight to the origin.

**Cause.** The lab's fault. On the same sites, four clients alone loaded 112 pages through four restarts of a relay, and the censor counted nothing. With the clients stopped, the ordinary readers alone sent 278 packets in 80 s.
All were Chromium's own DNS queries: for `accounts.google.com`, `update.googleapis.com`, `clients2.google.com` and `start.duckduckgo.com`. They have counted since [bug 3680](3680-a-search-for-a-nat64-passed-for-a-leak.md) made every lookup a leak.
The visitors of the Chromium persona sent them too, so the check's part `defaults` could not have passed either.

**Fix.** The ordinary visitors' Chromium resolves only the lab's own names. The counter is as strict as before.

**Test.** `test_chromiums_ordinary_visits_look_up_no_name`, which counted 36 packets without the fix.
