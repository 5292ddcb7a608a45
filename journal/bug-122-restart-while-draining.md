# Bug 122: a relay that restarted while draining left streams hanging (partly open)

**Found** by an independent tester (a model) that tested the core.

**Showed** when `drain` ran out of time and the operator restarted the relay: its users' streams got their error after 45 s, and not at once.

**Cause.** Only a greeting tells a client that its tunnel is gone. A greeting needs a new tunnel, and a draining relay refused those.

**Fix.** A draining relay greets a flow that names a tunnel, and sends that user away at once.

Another tester then showed the same at a relay that restarts and reaches `max_tunnels`. That now greets such flows too. Their tunnels take no stream, and go within 10 s of their last flow.
A first try allowed only as many again as `max_tunnels`, and still left a third user hanging. The limits on flows, memory and sources bound them anyway.

**Left.** A relay that is short of time, flows or memory still refuses the greeting, so those streams get their error after 45 s. Nothing is lost by that.
A relay speaks only in a flow that it has taken over, and then owes that flow its whole visit. Having restarted, it cannot tell a former user's tunnel id from an invented one.
So to greet there would let anyone spend what is kept for admitted users, and add load exactly where a relay promises to add none.

**Tests.** `Draining.ARelayThatHasRestartedGreetsItsFormerUsersAndNoOthers`, `Restart.ARelayWithNoTunnelToSpareGreetsItsFormerUsers` and `SessionTest.ATunnelBeyondTheLimitSendsItsClientAwayAndSoonGoes`.
`Restart.ARelayWithNoFlowToSpareGreetsItsFormerUsers` is expected to fail.
