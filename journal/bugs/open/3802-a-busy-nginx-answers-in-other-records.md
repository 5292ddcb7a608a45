# Bug 3802: a busy nginx answers in other records than its profile has (open)

**Found** by a run of `.ci/run`, in which `test_refracted_flows_have_no_fixed_tell` failed. Eight reruns passed.

**How it showed.** The third record of `news` had 185 or 186 bytes in nine ordinary flows of ten, and 57 or 66 in most refracted ones.

**Cause.** That length follows the machine's load, which the test took to be impossible. A busy nginx reads the client's preface and request together, and answers in one record. The profiles are recorded on a quiet machine, and the test had three cores beside other labs.

| The lab | Ordinary flows with 185 or 186 bytes | Refracted |
|---|---|---|
| Three crowded cores; three runs | 80 to 88% | 16 to 28% |
| The same with b8fecf73; two runs | 79 to 87% | 13 to 14% |
| All cores, at real-time priority; two runs | 47 to 48% | 28 to 53% |

The test fails from 90%. So it was no new fault, and it had passed by a narrow margin.

**Not fixed.** A relay follows its decoy's present speed, but not how that changes its records. It is a case of [bug 9](0009-profiles-can-be-searched.md)'s stale profiles.

**The test was moved.** Its file now runs alone, as the recording does, with the same judge, workload and seeds. The table's last row stood in for that, since the machine was busy.
A second reader (a model) objected: the test had caught a real tell, so its conditions are now easier, and a busy decoy needs an expected failure. That is right. Crowded cores give 79 to 90% by chance, so the delay is staged.

**Staged.** strace holds nginx's workers for 30 ms after each `epoll_wait`. In ten runs of about 80 pairs, 0 to 2 ordinary flows then had a record of 57 or 66 bytes, and 44 to 62 refracted ones. That confirms the cause.
The first runs had a profile that was recorded on three shared cores, and the later ones a quiet machine's.

**No cure was tried.** Both ends draw a visit before anything is known of the decoy's present state, and a relay would have to learn that state and cut its first records by it.

**Test.** `test_a_busy_decoys_relay_joins_records_as_it_does` is the expected failure. Its neighbour checks that the delay has its effect on ordinary flows.
It plays a stored profile, since one that is recorded on a busy machine may have too few such records to fail. One run gave 50 refracted flows against 1 ordinary one.
