# Bug 268: the simulator's judge wanted a reset that nothing could send

**Found** by a developer (a model), when a change to the relay's timing moved the runs of `Fleet.KeepsItsPromisesWithOneTap`.

**Showed** as "a flow stalled that every node had lost". The code before that change shows it too, with `--taps 1 --users 2 --busy 3 --faults wipe-tap,pause-relay,kill-relay --fault-gap 150 --runs 200`. The test's five seeds had missed it.

**Cause.** In the run that was traced, the only tap was wiped and the owner killed while the client waited for bytes. The client sent nothing until it gave up. A dead flow can only answer, and no node even knew of this one.
The judge counts the same wait as a death with a cause where some node remembers the flow, but here it asked first whether a reset was owed.

**Fix.** The first fix excused the stall unless bytes or a FIN of the client's had passed a tap since it was last answered. A reviewer (a model) undid that: this stall is the open part of
[bug 3](../open/0003-wiped-tap-did-not-wait.md), whose expected failure then passed with no change to the product. The judge convicts it again, and adds "and its client only waited" to its name.
`Fleet.KeepsItsPromisesWithOneTap` is as strict as it was. Its seeds have no such flow today, but a change that moves them may bring one.

**Test.** `Outages.AStallOfAFlowThatEveryNodeHasLost*`.
