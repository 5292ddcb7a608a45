# Bug 6092: a merge of two folders renumbers a relay that is in use (open)

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** Each of two folders added a relay, with the same id. After `recover --from`, `apply` reset a program, and the site then read its whole request.

**Cause.** `take_node` gives one of them a new id. `require_relays_done` compares with the recovered file, where the old id is still listed. The relay cannot be drained first, since `recover` has deleted its node key.

**Fix.** None yet. The key should stay, and `apply` should refuse until that relay is idle or known to be down.

**Cost.** None.

**Test.** None yet.
