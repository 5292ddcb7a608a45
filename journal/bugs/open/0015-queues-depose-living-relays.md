# Bug 15: queues on the backplane depose living relays (partly fixed)

**Found** in the project's runs on many machines ([fleet runs](../../runs/fleet-runs.md)).

**Showed** with 24 taps and 150 relays on a full overlay: 30 to 60% of loads failed. In a smaller run 54 streams were lost and 42 hung for a minute.

**Cause.** A gate gives a relay's flows to successors after 60 ms without a ping or an answer to its probes. Both wait in the same queue, so a burst that adds about that much delay looks like a lost machine. The successors then add load.

**Fix.** A queue differs from a lost machine in that the answers come in the end. A tap notes how long each relay's kernel took to answer, by its own kernel's measure, and for 10 s waits twice as long for its last probe, up to 1 s.
So queues that grow depose nobody, and after a sudden one the next do not: the successors' load no longer feeds itself. The tap sends no more probes than before.

To learn from the length of silences was rejected: a cut or a power loss is as long, and would make the successors of the next death late. To share one figure among all relays would do that for a single far one.

**Cost.** If a relay's machine is lost within 10 s of such a queue, its successors are late by twice the queue, and clients may resend first. A dead process is noticed as soon as before.

**Open, and no fix is possible.** The first burst of over 60 ms still deposes a relay. Until it ends the tap has received exactly what it would have from a lost machine, whose successor must speak before the client's timeout of 200 ms,
less the ways there and back. Whatever the tap waits, some burst is longer. No stream is lost by it.

**Tests.** `QueuedRelay.KeepsItsFlowsThroughBurstsThatGrow`, `KeepsItsFlowsThroughTheBurstsAfterASuddenOne` and `LosesThemAsSoonAsEverOnceTheBurstsAreForgotten`. `KeepsItsFlowsThroughASuddenBurst` is expected to fail.

**Since then** pings and probes are marked urgent, so on a backplane that honours DSCP they wait in no such queue ([seats](../../decisions/seats.md)).
The whole fleet has [run again](../../runs/design-load.md) on one that does not. With no fault, at most 25 flows a second were deposed, of over 3,000 won.
