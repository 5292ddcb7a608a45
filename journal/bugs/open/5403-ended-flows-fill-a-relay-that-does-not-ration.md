# Bug 5403: ended flows fill a relay that does not ration (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** Seven users downloaded through `max_flows = 160`. Up to 177 flows were refused as `flow_limit`, at loads of 0.35 to 0.76, with no rationing.

**Cause.** `Admission::check_flow` refuses at three entries for each of `max_flows`, but the load and the pressure count only open flows.

**Not yet tried.** Count entries in both.

**Test,** expected to fail: `AdmissionTest.EntriesOfEndedFlowsRaiseThePressure*`.
