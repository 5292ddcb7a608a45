# Bug 134: a tap that had missed `relay add` let the decoy be heard

**Found by** an independent tester (a model) that tested the operator's tools: about 30 leaks in 200 handoffs.

**Cause.** The tap ignored the relay that it did not list, and the relay left the silent tap out.

**Fix.** That of [bug 2](0002-tap-left-out.md). The new relay takes over nothing until the tap answers it, reports full load, and `status` names the tap.

**Test.** `HandoffTest.Rule1NoFlowIsFollowedWhileATapIsSilentHoweverLong`.
