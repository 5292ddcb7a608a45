# Bug 933: a site's broken name servers were blamed on the relay

**Found** by an independent tester (a model), on the real programs.

**Showed** when a sound resolver answered SERVFAIL for one name. The user got SOCKS 1, and the relay counted a failure of its own.

**Cause.** A lookup with no answer had the same state as a lack of ports or descriptors, even once the resolver had passed its test.

**Fix.** It has a state of its own, which is SOCKS 4 if the resolver has answered for another name meanwhile. A lookup that the relay lacked the means for is still SOCKS 1.
Answers that were kept from before a failed query are not used again, or they would vouch for a resolver that has just died.

**Cost.** After a failed query, names of the last 5 s are asked for again.

**Tests.** `SessionTest.OneNameWhoseServersAreDeadDoesNot`, which had wanted the wrong code, and `ResolverTest.AKeptAnswerDoesNotVouch*`.
