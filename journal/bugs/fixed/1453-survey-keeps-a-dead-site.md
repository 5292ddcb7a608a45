# Bug 1453: a survey kept a dead or unlearnable site listed for good

**Found** by a reviewer (a model), among what [bug 321](0321-answer-to-the-crawler-unlists.md), [bug 147](0147-survey-own-fault.md) and [bug 359](0359-maintenance-page-unlists.md) had left. It was once listed as K58.

**Cause.** A failure that might be this machine's changed nothing, however long it lasted. But users' visits go on meanwhile, with a profile that goes stale.

**Fix.** The record notes since when a site has failed, or been put off, while most others passed. After a week of that it is unlisted, until it passes.

**Cost.** A site that turns only the operator away is lost to users after a week, in which each survey has exited with 1.

**Left.** A maintenance notice at a site's first survey, or one of over three days, is learned. It gives the same answers as a site of one page, so no survey can tell. The first survey after its end learns the site again.

**Test.** `test_a_site_that_fails_for_a_week_is_unlisted`.

## Mended later

**Fix.** A first survey puts a site off that gives one page, with no picture, script or style of its own, for every path. As for a listed site, what lasts three days is taken for the site. A notice that is richer than that, or lasts longer, gives the same answers as a small site. The manual states that limit.

**Test.** `test_a_notice_at_a_sites_first_survey_is_not_learned`.
