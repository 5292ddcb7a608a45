# Bug 197: a survey unlisted a healthy site for its own lack of a route

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with a site that has only IPv6, once the operator's machine had lost its IPv6 routes.

**Cause.** Having no address to check counted against the site, even where listed ones were merely out of reach.

**Fix.** That is inconclusive, as failed visits are: the site is left as it was, and the survey exits with 1.

**Not shown.** The tester once saw a CUBIC site refused as "may use BBR", on a host that had lost over half of its CPU time and ran the site and the links too. That would
unlist a site at a relearning. It did not happen in 28 learnings: 12 beside three busy loops for each core, 8 with the server stopped for three quarters of the time, and 8 with the
survey's own programs stopped so. Excusing the verdict on a busy machine was written and dropped, since a site that had really changed would stay listed.

**Test.** `tests/lab/survey/`: `test_a_site_of_one_family_stays_listed_when_we_have_no_route_to_it`.
