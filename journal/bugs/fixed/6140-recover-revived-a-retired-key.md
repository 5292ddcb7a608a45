# Bug 6140: `recover --from` brought a retired station key back (also 6041)

**Found by** a tester (a model), by reading. Another showed it on the real programs.

**How it showed.** One branch retired key 1 while a relay was away. The relay's branch was chosen, and every node was given key 1 again.

**Cause.** The merge of two branches left retired keys out.

**Fix.** A key that either branch has retired stays so.

**Test.** `test_a_key_that_a_given_up_branch_has_retired_stays_retired`.
