# Bugs 6062 and 6063: a relay waited for a site's answer though its own way out worked (fixed)

**Found by** a tester (a model), who tried to break [the relay's new timers](../../decisions/a-socket-through-an-outage.md). Both came with those, and were never released.

**How they showed.** Behind a firewall that drops keep-alives, a chat that had been quiet for a minute got no further byte (6062). Streams that their programs had reset at a vanished site kept their places, and locked their user out (6063).

**Cause.** Bytes, a FIN and a reset wait behind an unanswered keep-alive, because they would be lost if the way out were dead. But the site's silence was the only evidence that counted.

**Fix.** After 2 s, any connection that the shard has opened since then ends the wait, and the shard tries a decoy if there is none. Bytes that merely arrive do not count, since they also do behind a firewall that drops what the relay sends.

**Cost.** Such a site's first line after a pause takes 2 to 3 s longer. If a route or a rule blocks one site alone for minutes, its quiet streams end when they next write, as in 0.6.0.

**Tests.** `OutageTest.ASiteThatAnswersNoKeepAliveGetsItsBytes` and `OutageTest.AStreamThatWasResetLeavesItsPlace*`.
