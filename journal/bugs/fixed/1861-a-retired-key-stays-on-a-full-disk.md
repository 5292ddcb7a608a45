# Bug 1861: a retired key stayed on a disk that had been full

**Found** by a tester (a model), by reading.

**Showed** in the test below.

**Cause.** A node deleted retired keys only when it could store an order at once.

**Fix.** It also does when it stores the fleet file later.

**Test.** `test_a_node_deletes_a_retired_key_once_it_has_room`.
