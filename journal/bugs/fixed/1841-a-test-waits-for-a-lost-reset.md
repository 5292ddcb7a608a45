# Bug 1841: a test of direct streams waited for a reset that the lab had lost

**Found** by a model, in one of five runs of `test_rules_send_only_their_sites_direct_and_streams_end_alike_on_both_ways`. A reader timed out after 60 s.

**Cause.** The direct streams crossed a link that loses packets, and the plain ones that judge them did not. The censor's capture had the site's only reset, and a minute later the keep-alive of a client that had never seen it. Plain TCP would have waited too.

**Fix,** in the test. The direct site has a cable of its own. The tunnel still crosses the lossy link, and the stories and their judge are unchanged.
