# Bug 323: a running node that had another id than the folder's blocked every change

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** after `recover --from`, when a relay had got a new id in the branch that was given up. Every command, `drain` too, said to run `drain`, until the relay was stopped undrained.

**Cause.** A node may move only once it is draining, by its own file. Here the folder already had it elsewhere, so the drain was itself a move. A node that missed its own move would have done the same.
Behind that, `Fleet::is_relay` compared ids, so the take-in took that relay for a tap, and never struck its state off.

**Fix.** If the move has been sent already, a change that has the node draining goes through. Any other is refused, with the node's real place, so that the operator can keep that instead.
A new move still needs its drain first. `is_relay` compares names.

To have the folder take the node's place back by itself lost: it would undo a move that was meant, and the id may have gone to another node.

**Cost.** Such a drain moves the node at once, which can cost its streams. The refusal says so.

**Tests.** In `tests/operator/test_branches.py`: `test_a_relay_that_has_another_id_in_a_given_up_branch_can_be_drained`, and for the guard `test_a_drain_does_not_carry_a_new_id_along` in `test_running.py`.
