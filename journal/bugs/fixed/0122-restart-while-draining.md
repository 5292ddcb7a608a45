# Bug 122: a relay that restarted while draining left streams hanging

**Found** by an independent tester (a model) that tested the core.

**Showed** when `drain` ran out of time and the operator restarted the relay: its users' streams got their error after 45 s, and not at once.

**Cause.** Only a greeting tells a client that its tunnel is gone. A greeting needs a new tunnel, and a draining relay refused those.

**Fix.** A draining relay greets a flow that names a tunnel, and sends that user away at once.

Another tester then showed the same at a relay that restarts and reaches `max_tunnels`. That now greets such flows too. Their tunnels take no stream, and go within 10 s of their last flow.
A first try allowed only as many again as `max_tunnels`, and still left a third user hanging. The limits on flows, memory and sources bound them anyway.

**Short of time, flows or memory** a relay still refused the greeting. That was first left alone, since a restarted relay cannot tell a former user's tunnel id from an invented one, and a greeting takes a whole visit.
But a former user who is refused tries every second for 45 s. Now any lack of room for a new tunnel gives such a flow a tunnel that takes no stream. While the shard refuses its heavy users' flows it keeps at most one of these for every 16 flows,
and gives them no second flow, so invented ids take little from light users.

**Cost.** Between 80% and 90% of its flows, such greetings compete with admitted users, as any one of those can.

**What no rule mends.** A relay speaks only in a flow that it has taken over. One that takes nobody's (7 ms late, or at `max_flows`) can say nothing until it takes one again.
If the relay stays away and every other is full, its streams still wait for 45 s: that is bug 346.

**Tests.** `Draining.ARelayThatHasRestartedGreetsItsFormerUsersAndNoOthers`, `Restart.*`, `SessionTest.ATunnelBeyondTheLimitSendsItsClientAwayAndSoonGoes` and `AdmissionTest.FormerUsersAreGreetedInAShortageButTakeLittleFromLightOnes`.
