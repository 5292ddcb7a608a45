# Bug 5906: "Users online" was far too high after an outage

**Found by** a tester (a model), on the status page.

**How it showed.** It read 13 for four clients, also while nobody was served.

**Cause.** It counted tunnels, and an outage leaves each client several.

**Fix.** Relays count a tunnel as a user once it has carried bytes, and until its client has been silent for a minute. The page shows both.

**Cost.** A user who has moved to another relay counts twice for up to a minute.

**Test.** `AbsenceTest.OnlyATunnelThatHasServedAndIsInTouchCountsAsAUser`.
