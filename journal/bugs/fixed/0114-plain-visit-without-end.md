# Bug 114: a plain visit fetched whatever the decoy sent

**Found** by an independent tester (a model) that tried faults which other projects have reported.

**Showed** when a decoy's files had grown to 2 GB: 459 MB under a cap of 5, and still fetching with no program left.

**Cause.** A plain visit waited for each answer's end, and every byte renewed its patience.

**Fix.** It is left, with its recording's own closing steps, once it has had twice its size and 1 MB more. The kernel then resets at the unread bytes, as for a cancelled download.

**Test.** `Client.LeavesAPlainVisitWhoseAnswerHasGrown`.
