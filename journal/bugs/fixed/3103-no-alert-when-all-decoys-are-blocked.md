# Bug 3103: no alert when all decoys are blocked (open)

**Found by** a tester (a model) of 5b999a08.

**How it shows.** When a censor blocks every decoy, the status page stays green and no alert fires.

**Cause.** Status and alerts judge the nodes, and not what users get. `status --decoys` has only lifetime totals.

**Tried.** Nothing yet. **Test.** None yet.
