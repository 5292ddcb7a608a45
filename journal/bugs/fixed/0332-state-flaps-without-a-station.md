# Bug 332: with no station and most decoys blocked, the state flaps

**Fixed. Found** by an independent tester (a model) that tried to break the fix of bug 302, which made it much worse.

**Shows** with no station, 40 of 48 decoys reset by a filter, and programs that connect three times a second. The state went from `no station` to `no network` or `handshakes fail`
3 to 6 times in two minutes, for up to 13 s, though eight decoys answered throughout. Before that fix it did so once at most, with 1.6 to 3 times fewer visits. The model changes state ten times in two minutes.

**Cause,** by reading. `Diagnosis` judged by the last 12 setbacks. `Planner::hasten` and its spare tries fill them with blocked decoys' failures, so the last `kNotTakenOver` drops out.

**A first attempt** kept the decoy that last answered as a witness. It got a try after six others had failed, and a client with no tunnel left `no station` only if it failed or was silent for 5 s.
That ended the flapping: 379 wrong states in 108 runs of the model became none, and in the lab three users had none where three beside them had eight. But it cost more visits, and named some outages later.
Means in the model, before and after, for programs that connect three times a second:

| 40 of 48 decoys | Visits in two minutes | Seconds to name a lost route | A silent network | Cut hellos |
|---|---|---|---|---|
| answer too | 115, 115 | 2.1, 1.7 | 17, 14 | 4.9, 3.2 |
| are refused | 24, 58 | 0.7, 1.3 | 9, 15 | 4.2, 2.7 |
| have their hellos cut | 17, 51 | 0.5, 0.2 | 11, 8 | 3.5, 3.2 |
| are silent | 14, 50 | 0.6, 1.3 | 2.5, 5.3 | 1.2, 2.0 |

For users who had been served before, handshakes that stall were named 3 to 9 s later. The cause of that was not found: the limit of 5 s took back only part of it.

**Why it costs.** Only a whole visit shows that the network is still there, so a state that is both true and fresh takes a visit for each pause. The old client's early verdicts counted blocked decoys' failures from before the outage.

**Fix.** With the [log of outcomes](../../decisions/blame.md), the failure of a decoy that was blocked anyway says nothing of the network. The state leaves `no station` only after a decoy that had answered has failed too, or after 64 failures of others.
Only then does a program that connects cause a try at once, which ends the storm of tries. Means in the model for six users, before and after, with 8 or 7 of 48 decoys answering:

| The others | States from the first `no station` on | Connections in two minutes | Of those, visits | Seconds to name a lost network |
|---|---|---|---|---|
| answer too | 1, 1 | 114, 113 | 114, 113 | 9, 7 |
| are refused | 15.5, 1 | 923, about 114 | 33, 51 | 4, 13 |
| have their hellos cut | 13.3, 1 | 391, about 115 | 16, 50 | 10, 12 |
| are silent | 0 (never said) or 4, 1 | 226, about 111 | 11, 51 | 0, 15 |

The cost is the first attempt's: the tries now go to decoys that answer, so more of them are visits, though never more than where all answer. The old quick verdicts were wrong ones that happened to come true.

**Tests.** `WorkingSet.WithNoStationTheStateStaysSoThoughMostDecoysAreBlocked` and `AssessmentTest.TheNetworkSeemsDownOnlyOnceADecoyThatAnsweredFails`.
