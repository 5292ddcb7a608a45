# Bug 104: the users of a removed relay hung for 45 s

**Found** by two independent testers (models): of the operator's tools, and in the record of streams.

**Showed** after `relay remove`, also by the guide.

**Cause.** A tap gave a tag whose home it did not list to no relay, so no greeting told the client that its tunnel was gone.

**Fix.** An unlisted home counts as gone, and another relay gets the flow.

**Test.** `Fleet.AnotherRelayGetsTheFlowsOfOneThatIsNotListed`. `Fleet.ATunnelsFlowGoesHomeOrNowhere` had asserted the bug.
