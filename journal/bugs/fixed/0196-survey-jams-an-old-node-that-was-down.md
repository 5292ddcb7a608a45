# Bug 196: a node of 0.3.0 that was down during a survey refused every later change

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** as `apply` and the node's own `drain` failing, even once the site was back.

**Cause.** The survey wrote `unlisted` unless a node that answered was old.

**Fix.** It writes that only if every node that takes orders has shown that it is new.

**Cost.** While a node is down, a failed site stays listed, and the survey exits with 1. A node that takes no orders still cannot be asked.

**Test.** `tests/operator/test_running.py`: `test_a_survey_unlists_nothing_while_a_node_cannot_say_how_old_it_is`.
