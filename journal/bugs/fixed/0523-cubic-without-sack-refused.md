# Bug 523: a site with CUBIC and no SACK was taken for another sender

**Found** by an independent tester (a model), in the fix of [bug 421](0421-survey-misses-bbr.md).

**Showed** at a lab site with `tcp_sack=0`, as hardening guides set it. `decoy check` said that it "keeps 6 segments of 10, where CUBIC keeps 7". A survey unlists a site on that verdict, though relays can pass for it.

**Cause.** The count was measured only with SACK. Without it Linux 7.3 answers with one segment fewer:

| First window | 8 | 10 | 12 | 16 | 20 |
|---|---|---|---|---|---|
| CUBIC | 4 | 6 | 7 | 10 | 13 |
| Reno | 3 | 4 | 5 | 7 | 9 |

**Fix.** One fewer is expected of a server that does not offer SACK. BBR is still refused for its pace. No other kernel was measured.

**Test.** `LossReaction.WithoutSackCubicPassesAndRenoDoesNot`.
