# Bug 46: a new node got a removed node's id

**Found** by a reviewer (a model), by reading.

**Showed** when the node with the highest id was removed and another added, which then drew its tokens and flows.

**Cause.** The next id followed the highest that was listed.

**Fix.** The state remembers the highest that was ever listed. Gaps are filled only after 4,095. `add` also deletes any node key left under that name.

**Test.** `tests/operator/test_refractctl.py`: `test_a_new_node_gets_neither_the_id_nor_the_key_of_a_removed_one`.
