# Bug 113: an expired refresh kept the client from starting

**Found** by an independent tester (a model) that tested the client.

**Showed** after the operator had once signed a short-lived bundle. When it expired the client would not start, though the user's own was good for a year.

**Cause.** Only the newest bundle's date was checked. A damaged `refreshed.bundle` stopped the start too.

**Fix.** One rule, `no_worse_than`: a refresh keeps the later expiry, and the old addresses of a family of which it has none (the client's side of bug 99). Earlier refreshes are
stored while they add something. A damaged one is named and left out. Falling back on the user's own bundle was the simpler lead, but that one may have a retired key.

**Tests.** `StateFolderTest.ARefreshLastsAsLongAsAnyBundleBeforeIt`, `ADamagedRefreshIsLeftOut` and `RefreshTest.TakesNoUsersOnlyAddressFamilyAway`.
