# Bug 156: the decoy was heard through a tap with a new id

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** after `drain`, `set TAP id` and `resume`, with the restart put off. `status` said `ready`, routes returned, and 61 of 120 handoffs leaked.

**Cause.** Peers forgot the old id at once, and took the new one for a tap that had yet to start, for which no flow waits. The tap kept its old id and
stayed ready, though nobody told it of any flow. Bug 103's fix guarded only the `set`.

**Fix.** A tap whose id differs from its fleet file's is not ready. It holds back as one that started empty does, and `/health` and `status` say to stop,
detach and start it. If it gets its old id back, it catches up first. Refusing `resume` would not have protected a drained tap that is still on a route.

**Cost.** On such a tap's link, connections to listed decoys that it has not seen begin are dropped. A data path whose daemon is stopped reads no fleet
file, and so does not learn of a new id: it shows as `down`, and must be off its routes, like a tap that is removed.

**Test.** `Readiness.ATapThatIsGivenANewIdHoldsBackUntilItHasCaughtUpAgain`.
