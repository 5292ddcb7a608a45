# Bug 212: a relay whose uplink was dead drew every new user

**Found** by an independent tester (a model), by reading.

**Showed** on the real programs when one of two relays had its uplink down. Four of four new users got a tunnel to it, and no page. The other relay was well, and had three users.

**Cause.** Nothing in a ping spoke of the uplink, and a relay that carries nothing is the idlest.

**Fix.** A relay counts the dials that found no name or no destination since any destination last answered, if only with a refusal. The count fades, and goes to the taps with that of bug 135, so from the third they prefer another relay.
The first of the four users now fails, and the others get their page. A relay dials nothing of its own accord to test its uplink, since the operator has named no such destination.

**Cost.** On a quiet relay, one user's bad names can send new users to a farther relay, until a dial succeeds or the count has faded. Where dials time out, the first sign takes 10 to 20 s.

**Still open.** The users that it has stay until it is drained, and one more is let in whenever the count has faded.

**Tried, and undone.** A relay sent a client away after eight dials in vain in a row, if no other user's had lately been answered and it had room to take that client back. That moved users off a dead relay in 4 s.
But a page with eight dead names looks the same to a quiet relay, and sound users lost their place or landed on the dead relay (bug 309). A fix needs evidence that no user can make, such as a destination that the operator names for the relay to try.

**Tests.** `SessionTest.TapsAreToldOfDialsInVainUntilADestinationAnswers`. `.ARelayThatReachesNoDestinationSendsItsUsersAway` is expected to fail.
