# Bug 6097: after a roll with a skip, the next passed over nodes that awaited a restart

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** A roll skipped a relay that was down. After `set NAME shards 2`, the same roll restarted only that relay, and exited with 0. No release had this.

**Cause.** Bug 5312's fix keeps the note after a skip, and the note knew nothing of later changes.

**Fix.** A roll begins by forgetting the restarts of nodes that say that they await another.

**Cost.** None.

**Test.** `Roll.AfterASkipRestartsTheNodesThatAChangeHasLeftWaiting`
