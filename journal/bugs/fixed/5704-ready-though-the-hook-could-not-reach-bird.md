# Bug 5704: a warden was ready though its hook could not reach BIRD (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The hook's `control` was wrong. Status said `ready` before and after a tap's death, and no link was closed.

**Cause.** The hook called BIRD's silence `open down`, and the warden read a remark only after a refused order.

**Fix.** Silence is `unknown`. Any remark, and 2 s without an answer, make the warden not ready. The hook remarks on each fault of the set-up that it can find: a wrong or missing interface, a session without BFD, other routes, or no spare link.

**Cost.** A warden is not ready for the moment of BIRD's restart.

**Test.** `test_what_rules_a_closing_out_is_said_before_any_fault`, and `Warden.StandsInOnlyWhileItsHookAnswers`.
