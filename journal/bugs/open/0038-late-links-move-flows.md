# Bug 38: flows changed hands between healthy relays

**Found** by the project's own promise check (`stalls` 425243).

**Showed** as 28 flows that moved in one moment, while other work had the lab's cores and its links ran up to half a second late. An earlier run had 98.

**Cause.** Not traced. A tap cannot tell a relay whose pings and probes are 60 ms late from one whose machine is gone.

**Partly fixed** with [bug 15](0015-queues-depose-living-relays.md): a tap now waits longer for a relay whose answers have lately been late. That file also shows why the first such delay cannot be told from a death.
Stopping the whole backplane for half a second, four times under load, moved no flow. Links that are late unevenly do, in `QueuedRelay.KeepsItsFlowsThroughASuddenBurst`.

**Test.** That one is a strict expected failure. A lab test that made the first experiment never showed the bug, and was removed.
