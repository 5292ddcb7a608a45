# Bug 982: a new name for a running tap stopped its route group

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** after `refractctl set tap1 name east1`. None of 5 pages came, and an open stream was reset.

**Cause.** A peer key depends on its node's name, so the peers got a new public half. The guard against moves matched nodes by name, and saw none.

**Fix.** `in_force.cpp` judges every change against the fleet in force. An id keeps its name, once the node may run. A drain would not do, since relays wait for a drained tap too; nor would a silent daemon, since the kernel answers for it.
A new name together with a new id drops a node, so an edit is also refused that drops one which answers and is not drained.

**Cost.** To rename a node, the operator removes it and adds it.

**Test.** `tests/operator/test_in_force.py`: `test_a_node_gets_no_new_name_whether_or_not_it_answers`, `test_an_edit_does_not_drop_a_node_that_is_in_use`.
