# Bug 2045: the first survey after the upgrade lists a site that was unlisted by hand

**Found** by a tester (a model), on the real programs.

**Showed** as `relisted`, and a new bundle.

**Cause.** A record of 0.5.0 does not say who unlisted its site.

**Fix.** The migration to the [log of refusals](../../decisions/refusals.md) takes a site for unlisted by hand unless its record says that a survey did it. A site that a survey of 0.5.0 had unlisted thus waits for a survey by name, and each daily survey says so.

**Test.** `test_a_site_that_is_unlisted_for_no_stated_reason_is_not_surveyed`, `Migration.ASiteThatIsUnlistedForNoStatedReasonStaysSo`.
