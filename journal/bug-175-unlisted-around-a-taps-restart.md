# Bug 175: the decoy is heard when a relay or a decoy is unlisted around a tap's restart (partly fixed)

**Found by** an independent tester (a model) that tried to break the fix for bug 3.

**How it showed.** A group's only tap restarts empty, in line. (a) The users' relay has died with it, and the operator removes that relay while the tap waits for it: the
decoy's RST passed on 15 of 169 refracted flows. (b) A decoy is removed a second before, and the relays stall for 3 s: 16 of 179.

**Cause.** A tap judges by its present lists what it may not know. An unlisted relay was no longer waited for, and an unlisted decoy is not held back, though the flows of both live on.

**Fix, for (a).** A relay that is unlisted before it has told the tap its flows counts as one that has restarted. So the tap waits for a witness, or until 270 s after its start.

**Cost.** `relay remove` does not end that wait. Ports come up, and new connections work meanwhile.

**Open.** A tap cannot know of a relay or a decoy that was unlisted before it started, and it does not hold back a decoy that is unlisted while it catches up. No fix was
tried. To hold back every server would harm ordinary flows; the fleet file would have to keep what was removed for 270 s, which changes its format.

**Test.** `tests/tap/unlisting_test.cpp`. The two tests of what was "UnlistedJustBefore" are expected to fail.
