# Bug 1430: a dead flow drew no reset for over 7 s (one cause was the judge's, one is likely bug 1761)

**Found by** the promise check, on one flow of seed 260553, once listed as K18, and by the simulator: seed 5000680, flow 18, at 6a96f1f1.

**In the simulator** a living owner answered a segment 27 ms after its gate's link had failed. Every try of the next 10 s met a dark link. The first that met a sound tap came 2.3 s after the last owner's death, when `no-answer` lets a tap wait for a successor. The judge counted its 7 s from the segment that had been answered.

**Fix.** An answer that a gate has passed within a second of losing its link counts as one. Answers into a link that has been dead for longer still do not.

**In the lab** the gate was wiped, the route kept moving, and no reset came for 15 s. No capture was kept. `--faults wipe-tap,reroute --fault-gap 700 --busy 25` had no such flow in 281,810 handoffs, so that cause is not known for sure.
[Bug 1761](../fixed/1761-no-reset-behind-a-long-flight.md) was found by looking for it, and fits: a wipe ends a flow before its client has tried again.

**Test.** The seed's test is deleted, since changes of timing had moved it off its fault. Bug 1761 has its own, which passes, and no other cause is known that an expected failure could stage.

**Not bug 1921.** That one holds back resets that go through a living gate. A relay gives up the flows of a gate that was wiped, so they are answered by another path.
The only test that fits the lab's flow is bug 1761's, `OldSocket.AClientIsResetThatTriesAgainFromTheStartOfALongFlight`. Without the capture, that the two are one cannot be shown.
