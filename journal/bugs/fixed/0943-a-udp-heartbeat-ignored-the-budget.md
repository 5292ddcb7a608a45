# Bug 943: a UDP heartbeat ignored the idle budget

**Found** by an independent tester (a model), on the real programs.

**Showed** with a datagram every 2 s under `--idle-budget 40`. It cost 151 MB an hour.

**Cause.** Visits for datagrams were chosen before the budget was asked or charged.

**Fix.** Datagrams outside a call count as small talk. The same trial then cost 39 and 46 MB an hour over 150 s, within the debt that is allowed, and all heartbeats were answered.
The 15 s after an association opens are exempt, as a new stream's are. Otherwise, where [listening takes the whole budget](../open/0670-idle-budget-or-outage.md), no query and no call's set-up would get a visit.

**Cost.** Once the budget is spent, such a datagram waits for a visit that is under way or affordable, and is dropped after 3 s. That holds for slow typing over UDP too.
In virtual time, 352 of 450 heartbeats arrived under a budget of 40, and all under the default.

**Test.** `ThriftyCallTest.AHeartbeatKeepsTheIdleBudget`.
