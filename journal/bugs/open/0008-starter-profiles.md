# Bug 8: visits from a starter profile repeat each other (open)

**Found** by the project's own classifier benchmark.

**Showed** on the plain flows of clients whose routes cross no gate: 99.2% of 496 were classed right. Every client is exposed for its first minute, and in each trial of a decoy.

**Cause.** A bundle holds 12 recordings of each decoy. The full profile comes only through a tunnel, so a client that finds no station plays those 12 for good.

**Shortened, not fixed.** A client now leaves a starter after fetching one [share](../../decisions/shares.md), 72 KB of `news` where the whole profile has 1.55 MB. With a pool, about 7% of the flows of a busy first minute are starter visits, all in its first 5 s, and [that minute scored 72%](../../decisions/classifier.md#with-pools) in a small run. Full profiles do not fit a bundle that users pass on as text, and a client without a station has no other source. Making fewer visits would only slow the censor down.

**Eased for counted sites.** The starter of a site with [counts](../../decisions/counts.md) draws from all of its files. By record lengths it scored 68% on `news` and 63% on `files`, against 97% and more. Other sites, and an invitation's samples, are as before.

**Test.** `ArticlesTest.VisitsFromAStarterRepeatEachOtherHardlyMoreThanRealOnes`, expected to fail. In 100 visits the starter gives 12 lengths of the first answer, where real visitors get about 100. The full profile passes the same check.
