# Bug 6520: a relay that stalled half of the time finished no orphan

**Found by** a tester (a model), who tried to break the new handoff under stalls. It came with the fix of [bug 5601](5601-a-shard-takes-stalls-for-load.md), and was never released.

**How it showed.** Of two relays one stalled, and the other was killed. None of its 112 flows in three runs was finished: they were reset or fell silent. 0.6.0 finished all.

**Cause.** A stalled shard left orphans to the others for good, though there may be none, or they may all stall.

**Fix.** It takes an orphan once the gate has offered that for long, which the offer already shows.

**Cost.** Such a flow stands still for that long first.

**Test.** `AdmissionTest.AShardThatIsStoppedHalfOfTheTime*`
