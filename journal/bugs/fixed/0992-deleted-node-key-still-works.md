# Bug 992: a running node obeyed a node key that was deleted

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as a change that the relay took after its key was gone.

**Cause.** With no key to follow, the daemon left its old port open.

**Fix.** It closes the port, and is then as if it had started without a key.

**Test.** `tests/operator/test_running.py`: `test_a_node_key_that_is_deleted_gives_no_more_orders`.
