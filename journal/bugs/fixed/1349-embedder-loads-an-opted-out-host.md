# Bug 1349: a survey loaded files of a host that had opted out

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as 27 requests in 20 visits to a site that embeds them.

**Cause.** The browser was not told of opt-outs.

**Fix.** At each visit, those names do not resolve for it.

**Cost.** A page that needs that host is learned without it.

**Test.** `test_the_browser_spares_a_host_that_opted_out_and_ends_with_its_survey`.
