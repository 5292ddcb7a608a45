# Bug 115: a fast download passed the daily cap by 11 to 16 MB

**Found** by an independent tester (a model) that tested the client.

**Cause.** Only bytes that had arrived were counted, and not the rest of the visits under way.

**Fix.** No visit starts once those under way will reach the cap. One visit can be 20 MB, so that is not enough: 2 MB past the cap all are left, as in bug 114. Choosing
smaller visits near the cap would have changed the decoy's distribution. The allowance also moved on with each count after the cap, and now stays.

**Cost.** On a day when the cap is reached, a few flows may end early. The tester's script now passes the cap by 0.3 and 2.2 MB.

**Test.** `Client.AFastDownloadStopsNearItsAllowance`.
