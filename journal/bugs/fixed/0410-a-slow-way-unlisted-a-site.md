# Bug 410: a slow way to the operator's machine unlisted a healthy site

**Found** by an independent tester (a model) of the operator's tools.

**Showed** on the day of a site's relearning, with 5 Mbit/s from it to the operator. The survey said that it "may use BBR", unlisted it, and exited with 0. A user who reached only that site got no page.

**Cause.** Every warning of the learner unlisted a site, but a slow link spaces packets as a pacing server does. This is the mistake of bugs 241 and 254.

**Fix.** The learner says whether the path could have made its finding: the pauses, a SYN proxy, or no whole handshake. Such a finding leaves the site as it was, and the survey exits with 1. A site that is not listed is refused as before.

**Left.** Findings about windows, IP IDs and ECN still unlist. A box on the way that rewrites them could cause those too, but none was shown to, and a site that has them gives its users away.

The check also missed real BBR, with or without this fix: on the lab's usual way, a site whose routes had `congctl bbr` was learned and listed, from 20 visits and from 100. That is [bug 421](0421-survey-misses-bbr.md).

**Cost.** A listed site with such pauses keeps its old profile. Each survey that tries to relearn it names it, and exits with 1.

**Test.** `test_pauses_that_look_like_bbrs_unlist_no_site_and_list_none`, and `HabitsLearner.TellsWhichObstaclesThePathCanMake`.
