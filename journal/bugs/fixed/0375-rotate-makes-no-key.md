# Bug 375: `key rotate` made no key, and did not say so

**Found** by an independent tester (a model) of the operator's tools.

**Showed** after a theft with two keys live and another node down. `key rotate` said that the change was saved. After `apply` and `key retire`, the only key was one that the thief had.

**Cause.** `key rotate` asked the question of `key retire`, whether every node is known to be up to date, and took a no for a rotation to finish. Where one really was unfinished, it
finished it with the words of a new one, though a stolen node may have had that key too.

**Fix.** A rotation is finished once the bundle has the newer key, and `key rotate` then refuses whatever the nodes say. Before that it goes on, and says that it makes no new key.
The guide's steps after a theft cover two live keys.

**What lost.** A third live key, which the fleet file and the taps have no room for.

**Cost.** A finished rotation's bundle reaches a relay that missed it by `apply`, as the messages say, and no longer by `key rotate` too.

**Tests.** `tests/operator/test_running.py`: `test_a_finished_rotation_does_not_pass_for_a_new_one_while_a_node_is_down`, `test_a_rotation_that_is_resumed_says_that_its_key_is_not_new`.
