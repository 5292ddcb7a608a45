# Bug 6180: luck ends the back-off from a station that refuses flows (fixed)

**Found by** a developer (a model), when the fix of [bug 5951](5951-lost-acks-halt-a-download.md) changed what the seeds of two tests lead to. On 3222be88's rules those tests failed for 5 of 80 pairs of test and seed, though for none of the twelve seeds that they run.

**How it showed.** With 80% of flows refused, a client started up to 173 flows in 40 s, where about 70 are allowed.

**Causes.** Three conclusions outlived their facts.

- A decoy's win rate leaves out flows to a relay in doubt. After ten plain flows and one takeover it still seemed clean, so the other decoys seemed at fault, and their refusals did not count.
- They did not count even while the relay said that it was crowded.
- The share of flows that stay plain by chance is that of the last hundred. It went on excusing refusals long after they had risen.

**Fix.** A clean record takes three takeovers in a row. At a crowded relay every lost race is a refusal. Chance explains nothing from when 18 of the last 24 flows were plain, until under 12 are.
The tests are unchanged, and then failed for 2 of the 80, each with 72 flows against 68. So a change that shifts their draws can still fail one.

**Cost.** With 44% of flows plain, in the model: the median page is the same within 2%, and the 90th percentile is 7 to 11% slower.

**Tests.** `AnyUser.ACrowdedRelaysRefusals*`, `AnyUser.ItMakesUp*` and `AssessmentTest.ASteadyShareOfPlainFlowsExplainsNoSuddenRise`.
