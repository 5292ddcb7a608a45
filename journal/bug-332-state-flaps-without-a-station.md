# Bug 332: with no station and most decoys blocked, the state flaps

**Open. Found** by an independent tester (a model) that tried to break the fix of bug 302, which made it much worse.

**Shows** with no station, 40 of 48 decoys reset by a filter, and programs that connect three times a second. The state went from `no station` to `no network` or `handshakes fail`
3 to 6 times in two minutes, for up to 13 s, though eight decoys answered throughout. Before that fix it did so once at most, with 1.6 to 3 times fewer visits. The model changes state ten times in two minutes.

**Cause,** by reading. `Diagnosis` judges by the last 12 setbacks. `Planner::hasten` and its spare tries fill them with blocked decoys' failures, so the last `kNotTakenOver` drops out.

**No fix was built.** A longer memory, in count or in time, would name a real outage later. Undoing the fix of bug 302 would bring back waits of 40 s for a page, which is worse than a wrong state while nothing can be served.

**Lead.** A failure of a decoy that has never answered on this network is no news. Leave `no station` only when one that did answer has failed, and give such a one a try when an outage is suspected.
That could also keep `suspects_outage` from causing the extra visits.

**Test.** The expected failure `WorkingSet.WithNoStationTheStateStaysSoThoughMostDecoysAreBlocked`.
