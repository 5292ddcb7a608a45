# Bug 2041: a restored folder that reaches no node surveys a site that has opted out (open)

**Found** by a tester (a model), on the real programs.

**Showed** as 11 requests at that site, in two runs.

**Cause.** `require_current` passes a node that did not answer.

**Fix.** None has been tried. Run `recover` before any survey.

**Test.** `test_a_restored_folder_that_reaches_no_node_surveys_nothing` fails as expected.
