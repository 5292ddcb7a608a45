# Bug 212: a relay whose uplink was dead drew every new user

**Found** by an independent tester (a model), by reading.

**Showed** on the real programs when one of two relays had its uplink down. Four of four new users got a tunnel to it, and no page. The other relay was well, and had three users.

**Cause.** Nothing in a ping spoke of the uplink, and a relay that carries nothing is the idlest.

**Fix.** A relay counts the dials that found no name or no destination since any destination last answered, if only with a refusal. The count fades, and goes to the taps with that of bug 135, so from the third they prefer another relay.
The first of the four users now fails, and the others get their page. A relay dials nothing of its own accord to test its uplink, since the operator has named no such destination.

**Cost.** On a quiet relay, one user's bad names can send new users to a farther relay, until a dial succeeds or the count has faded. Where dials time out, the first sign takes 10 to 20 s.

**The users that it has** at first stayed until it was drained. To send all away on that count would give a lone user whose destination is down a new tunnel for every try. So each tunnel counts too: its client is sent away after
eight dials in vain in a row, if the relay's count stands at two or more and the relay has room to take that client back. Such a lone user gets a new tunnel for every eighth try, and keeps the streams that are open.

**Limits.** Those eight tries fail. One more user is let in whenever the count has faded, and fares the same. A relay that has no room for a new tunnel sends nobody away.

**Tests.** `SessionTest.TapsAreToldOfDialsInVainUntilADestinationAnswers`, `.ARelayThatReachesNoDestinationSendsItsUsersAway` and the two after it.
