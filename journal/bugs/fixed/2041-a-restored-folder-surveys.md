# Bug 2041: a restored folder that reaches no node surveys a site that has opted out

**Found** by a tester (a model), on the real programs.

**Showed** as 11 requests at that site, in two runs.

**Cause.** `require_current` passes a node that did not answer.

**Fix.** Once a node has been exported, a survey refuses unless one answers. It does not ask for all, since one dead node would then stop the daily survey. So a restored folder that reaches only a node which also missed the opt-out still surveys the site.

**Test.** `test_a_restored_folder_that_reaches_no_node_surveys_nothing`.
