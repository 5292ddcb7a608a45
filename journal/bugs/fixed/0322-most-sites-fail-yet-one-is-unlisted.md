# Bug 322: a survey unlisted a site though most sites had failed

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with a filter on the operator's way that reset one of three healthy sites and sent another's name to a wrong host. The second was unlisted, and its user got no page.

**Cause.** The count of failed sites left out those that could not be judged, and since bug 254 a reset was such.

**Fix.** Every listed site that does not pass counts. Since [bug 321](0321-answer-to-the-crawler-unlists.md) a wrong host unlists nothing in any case.

**Cost.** While most listed sites are dead, a survey unlists none, and exits with 1.

**Test.** `test_every_kind_of_failure_counts_towards_the_fault_being_ours`.
