# Bug 122: a relay that restarted while draining left streams hanging

**Found** by an independent tester (a model) that tested the core.

**Showed** when `drain` ran out of time and the operator restarted the relay: its users' streams got their error after 45 s, and not at once.

**Cause.** Only a greeting tells a client that its tunnel is gone. A greeting needs a new tunnel, and a draining relay refused those.

**Fix.** A draining relay greets a flow that names a tunnel, and sends that user away at once.

**Left.** By reading, a relay that restarts into a crowd and is full refuses the greeting too. To greet there would let every user of a dead relay past admission.

**Test.** `Draining.ARelayThatHasRestartedGreetsItsFormerUsersAndNoOthers`.
