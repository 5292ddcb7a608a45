# Bug 203: `key replace-backplane` said that every node had the key

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** as those words and exit 0, though nodes that take no orders still had the stolen key.

**Cause.** Such nodes do not count as failures of a change.

**Fix.** It names them and the file to copy, and exits with 1, as `stop` does.

**Test.** `tests/operator/test_refractctl.py`: `test_a_new_backplane_key_is_not_said_to_be_where_it_is_not`.
