# Bug 1452: a survey can unlist a sound site, or one of its addresses (partly open)

**Found** by a reviewer (a model), among what four earlier fixes had left. It was once listed as K57.

| Case | Outcome |
|---|---|
| No cookies for the crawler ([bug 321](../fixed/0321-answer-to-the-crawler-unlists.md)) | **Fixed.** If it has too few, it loads the front page once under the visits' User-Agent. |
| Cookies only by POST ([bug 425](../fixed/0425-cookies-by-post-unlist-a-site.md)) | No fault. Without the site's consent, users may not send that POST either. |
| A busy machine draws the learner's warning | Not reproduced: no sound site was unlisted in the survey tests, run four labs at a time on three cores of a loaded machine. |
| No SACK, and a memory of reordering ([bug 432](../fixed/0432-remembered-reordering-refused-cubic.md)) | That is [bug 1457](../fixed/1457-no-sack-and-reordering.md). |
| DNS falsely denies an address ([bug 99](../fixed/0099-failed-lookup-is-no-move.md)) | **Open.** |

A false denial and a true one give the survey the same answers, and the old address may go on working in both. After a true one, only our users would still call it, which marks them.
So any rule that keeps the address in the first case exposes users in the second, and safety comes first. The next survey with a true answer lists it again.

**Tests.** `test_a_site_that_sets_no_cookies_for_robots_stays_listed`, and the expected failure `test_a_false_denial_of_a_sites_ipv6_address_takes_none_away`.

**Tried since.** A survey that treats a denial of IPv6 as a failed lookup passes that test. It was not kept, since it would list an address that the site has really given up for ever.
