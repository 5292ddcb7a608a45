# Bug 121: one tap with a slow backplane stopped its group's handoffs

**Found by** an independent tester (a model), who delayed one tap's datagrams by 250 ms. No claim won, and streams failed after 45 s.

**Cause.** A claim waits for every tap's answer, and the decoy does not.

**Why it stayed.** To go on without that tap is [bug 2](0002-tap-left-out.md). The tester proposed that a slow tap take itself out of service first. It cannot know that it is being left out before a slow message tells it, and would then
drop ordinary flows. What has changed is that a tap whose answers take over 80 ms is named like a silent one, by the metric, the alert and `status`, with the command that ends the wait.

**Why no design keeps P1 as well.** Say that a relay claims at time t without tap T's answer. It cannot tell a slow T from one that has been cut off since just before the watch was sent. In the second case T knows nothing of the
flow, and has had the same inputs as if the flow were ordinary. The route may move onto T at t, and P3 makes T pass the decoy's packet. A lease does not help: T would have to stop passing the decoys' packets when its lease ran out,
which breaks P3 at every cut of the backplane, and until then the relay must wait all the same. So P1, P3 and service beside a slow tap exclude one another.

**Tried.** [Leases](../../decisions/tap-leases.md) gave up a little of P3 instead. They were [removed](../../decisions/no-leases.md), so a slow tap again stops its group's handoffs.

**Tests.** `HandoffTest.ATapWhoseAnswersComeTooLateIsNamed`, `HandoffTest.NoFlowIsClaimedWithoutTheWatchOfASlowTap` and `SilentTap.StreamsWaitForATapThatIsDeadCutOffOrSlow`.
