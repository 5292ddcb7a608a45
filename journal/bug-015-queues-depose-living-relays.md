# Bug 15: queues on the backplane depose living relays (open)

**Found** in the project's runs on many machines ([fleet runs](fleet-runs.md)).

**Showed** with 24 taps and 150 relays on a full overlay: 30 to 60% of loads failed. In a smaller run 54 streams were lost and 42 hung for a minute.

**Cause.** A gate gives a relay's flows to successors after 60 ms without a ping or an answer to its probes. Both wait in the same queue, so a burst that adds about that much delay looks like a lost machine. The successors then add load.

**Not fixed.** Keeping route groups to their own relays cut the backplane's traffic, but that fleet has not run since. Patience could follow the delays that a tap has lately seen. That would make successors late after a real death, which is a tell, and was not tried.

**Test.** `QueuedRelay.KeepsItsFlowsThroughBurstsThatGrow`, expected to fail. The link loses nothing, and bursts of 10 to 30 ms do no harm. It shows the deposing, which starts the collapse, and not the collapse itself.
