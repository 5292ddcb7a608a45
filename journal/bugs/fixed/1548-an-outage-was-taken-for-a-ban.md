# Bug 1548: a client took a plain outage for a ban of bursts

**Found by** a developer (a model), in a client's log from the promise check's `outages` 11.

**How it showed.** 49 s into a loss of its network, the client said `avoiding bursts`. That slows pages for six hours.

**Cause.** A ban counts as shown when the silent decoy answers again. Flows are judged as they end, so one that had connected just before the outage, and timed out in it, passed for that answer.
No other flow could have answered then. That a SYN had been lost a second before the outage, as the rule also needs, is inferred.

**Fix.** Only a flow that began over 10 s into the silence ends a ban.

**Test.** `BanWatch.AFlowFromBeforeAnOutageThatEndsLateIsNoReturnFromABan`.
