# Bug 9: a profile can be searched, and goes stale (open)

**Found** by the classifier benchmark (stale profiles), and by a model that read the design (the search).

**Showed** as a score of 83% with a profile from another load, and over 90% once the site's files had changed. The lab's classifier does not search the public profile; the test below is the first to do so.

**Cause.** A visit replays recorded scenes, and a static file's length must be kept, since the real file has it. So each drawn visit is in the profile, and a real visitor's mostly is not if the site is much larger than the sample.

**Not fixed.** Following the decoy's load was built and is no cure ([closed loop](../../decisions/closed-loop.md)). Large profiles, often relearned, shrink the gap, and `decoy record` now keeps a [pool](../../decisions/shares.md) of them. An unplayed share goes to one client only, so its visits cannot be looked up while they run. But once a relay's unplayed shares have run out, any client can fetch them all, and a censor can search the flows that it has stored. The visits of `decoy survey` are a crawler's, and a censor can tell those too.

**Eased for counted sites.** With [counts](../../decisions/counts.md) a visit has other files than its recording. A censor who searched 512 recordings scored 57% on `news` by record lengths, against 68%. Counts go stale as recordings do. A survey's visits [are told from readers'](../../decisions/second-tests.md), with counts or without, and chiefly by such a search.

**Test.** `ArticlesTest.ADrawnVisitIsFoundInTheProfileHardlyMoreOftenThanARealOne`, expected to fail. With 5,000 articles and 300 recorded visits, a lookup of one record's length finds 100 of 100 drawn visits, and 5 of 100 real ones. Of staleness, only the case of [bug 3802](3802-a-busy-nginx-answers-in-other-records.md) has a test.
