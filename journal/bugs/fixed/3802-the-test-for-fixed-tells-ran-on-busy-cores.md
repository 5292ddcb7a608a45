# Bug 3802: the test for fixed tells ran on busier cores than its profiles

**Found** by a run of `.ci/run`, in which `test_refracted_flows_have_no_fixed_tell` failed. Eight reruns passed.

**How it showed.** The third record of `news` had 185 or 186 bytes in nine ordinary flows of ten, and 57 or 66 in most refracted ones.

**Cause.** That length follows the machine's load, which the test took to be impossible. A busy nginx probably reads the client's preface and request together, and answers in one record. The profiles are recorded on a quiet machine, and the test had three cores beside other labs.

| The lab | Ordinary flows with 185 or 186 bytes | Refracted |
|---|---|---|
| Three crowded cores; three runs | 80 to 88% | 16 to 28% |
| The same with b8fecf73; two runs | 79 to 87% | 13 to 14% |
| All cores, at real-time priority; two runs | 47 to 48% | 28 to 53% |

The test fails from 90%. So it was no new fault, and it had passed by a narrow margin.

**Fix.** The file's tests run alone, as the recording does. Their judge, workload and seeds are unchanged.

**What stays open** is the tell itself. A decoy that is much busier than when it was recorded shows in that one length, as [bug 9](../open/0009-profiles-can-be-searched.md) says of stale profiles. No test now runs this judge on a busy decoy.
