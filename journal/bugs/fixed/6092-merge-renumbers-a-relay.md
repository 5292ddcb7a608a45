# Bug 6092: a merge of two folders renumbers a relay that is in use

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** Each of two folders added a relay, with the same id. After `recover --from`, `apply` reset a program, and the site then read its whole request.

**Cause.** `take_node` gives one of them a new id. `require_relays_done` compares with the recovered file, where the old id is still listed. The relay cannot be drained first, since `recover` has deleted its node key.

**Fix.** The proof is also asked of each relay that a node of the given-up branch lists, unless it has been removed or already runs at its new place. So `apply` refuses until its daemon is stopped, which its new id needs anyway.
Keeping its key would not have helped: an order to drain carries the new fleet file with it.

**Cost.** Its streams end with its daemon, unless the other folder drains it first. If every node of that branch is out of reach at the time, nothing shows that the relay ran with another id.

**Test.** `test_a_merge_renumbers_no_relay_that_may_still_run`
