# Bug 100: a site that one survey unlisted lost its profiles and settings

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** after each site had failed one daily survey. `max_flows` was back at its default, and a user who had been away got only `unknown_profile`.

**Cause.** The survey deleted the site's table.

**Fix.** The table stays, with `unlisted = true`, and a site that is unchanged comes back without being learned again. Cost: a 0.3.0 node refuses a
fleet file with that key, so surveys must rest until all nodes are upgraded.

**Test.** `tests/lab/survey/`: `test_a_site_that_was_unlisted_comes_back_as_it_was`.
