# Bug 5403: ended flows filled a relay that did not ration

**Found by** a tester (a model), on the running programs.

**How it showed.** Seven users downloaded through `max_flows = 160`. Up to 177 flows were refused as `flow_limit`, at loads of 0.35 to 0.76, with no rationing.

**Cause.** `Admission::check_flow` refuses at three entries for each of `max_flows`, but the load and the pressure counted only open flows.

**Fix.** The fuller of the two tables counts, in the load, the pressure and the refusal of large seats.

**Cost.** Entries outlast their flows by up to a minute, so fewer turns relieve this pressure late. In the tester's case no flow is refused now, and the slowest of 47 downloads took 61 s, against a median of 13.

**Test.** `AdmissionTest.EntriesOfEndedFlowsRaiseThePressure*`.
