# Bug 2: the decoy was heard through a tap that had been left out

**Found by** the project's own promise check, which counted 228 such leaks and excused them with the clause `left-out-tap`. An independent tester (a model) saw 17 more.

**How it showed.** A tap was cut off from the backplane, a flow was taken over without it, and the flow's route then moved onto it.

**Cause.** A relay took 80 ms of a tap's silence for its consent to the claim.

**Fix.** A first claim needs every tap's answer. While a tap is silent its route group's flows stay plain, with the reason `tap_silent`. A metric, an alert and `status` name the tap and `refractctl tap remove`.
The clause and both judges' excuses are gone, and the lab's judge convicts any handoff that is made while a tap is away.

Two things keep the cost down. A tap that has been added but has never answered is not waited for, or `tap add` would have stopped the station until the new machine ran. A shard that lacks a tap reports
full load, since it refuses all flows and would otherwise look the idlest.

**What lost.** A tap could fence itself, by dropping the decoys' packets or taking its link down when it hears nobody. That breaks P3, and is not even sound: a tap that hears some relays does not know that another has left it out.

**Cost.** In the simulator with all faults (`--seed 20000 --runs 300`) handoffs fell from 78,130 to 65,566, and streams that found no tunnel rose from 43 to 517. Flows that met a left-out tap fell from 209 to 0.
A dead tap stops its group until the operator acts, and streams fail after 45 s. The first lab run lost streams to a cut of 35 s, because the client had backed off for 9 s; that is bug 110.

**Tests.** `HandoffTest.Rule1*`, `tests/lab/test_silent_tap.py`, and the model's switch `EVERY_TAP`.
