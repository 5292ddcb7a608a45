# Bug 5102: a warden that had lost touch with its hook answered for an open link (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The hook's socket was forwarded, and the forwarder stalled. The hook took a link back, and the decoy was heard on a third of the flows that began afterwards.

**Cause.** Only a hang-up ended a stand-in, and an answer was awaited for 120 s.

**Fix.** An answer `closed` counts for 1 s from its question. The hook opens a link unasked only once that has run out, or once an order on a new connection shows that the warden has noticed.

**Cost.** If the hook takes over 0.75 s to answer, handoffs pause beside a closed link. With a stalled warden, a take-back waits up to 1 s.

**Test.** `Warden.StandsInOnlyWhileItsHookAnswers`, the stories `FreshProof` and `WaitsItOut`, and `test_no_link_opens_unasked_while_a_warden_may_rely_on_an_answer`.
