# Bug 175: the decoy is heard when a relay or a decoy is unlisted around a tap's restart

**Found by** an independent tester (a model) that tried to break the fix for bug 3.

**How it showed.** A group's only tap restarts empty, in line. (a) The users' relay has died with it, and the operator removes that relay while the tap waits for it: the
decoy's RST passed on 15 of 169 refracted flows. (b) A decoy is removed a second before, and the relays stall for 3 s: 16 of 179.

**Cause.** A tap judges by its present lists what it may not know. An unlisted relay was no longer waited for, and an unlisted decoy is not held back, though the flows of both live on.

**Fix.** A relay that is unlisted before it has told the tap its flows counts as one that has restarted. So the tap waits for a witness, or until 270 s after its start.
That first fix left out whatever was unlisted before the tap's start. Now a tap keeps a record on its disk of the relays and decoys that it lists or has lately listed (`src/tap/record.hpp`),
and goes by that when it starts empty. It holds back every decoy that it has listed since. It also refuses the watch of a decoy that it does not list, so no flow's decoy is missing from the record.

Options that lost: to hold back every server harms ordinary flows, and to keep removed tables in the fleet file changes a format that 0.3.0 must read. Dates in the record would trust the clock across a reboot.

**Cost.** `relay remove` does not end the wait, and a tap with no witness that starts empty within 270 s of one waits 270 s. Ports come up, and new connections work meanwhile. A decoy that one tap has not been
told of stays plain in that tap's group. Taps now write one small file; it names no user and no flow.

**What is left.** A tap that has lost its disk too knows only its fleet file. The other relays tell it of an unlisted relay (bug 190), but nobody tells it of an unlisted decoy.

**Tests.** `tests/tap/unlisting_test.cpp`, `Readiness.ATapThatHasMissedADecoyLetsNoFlowOfItBeTakenOver`.
