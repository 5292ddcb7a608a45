# Bug 6361: the simulator's judge misses an abort that is played as lost

**Found by** the developer (a model) who built [the detour](../../decisions/detour.md), in `refract-sim --faults kill-relay,pause-relay,reroute --relay-stalls 40 0.3`.

**How it showed.** "P2 a flow was reset as if its server had rebooted, with no cause", on 2 flows in 60 runs, and on 1 in 210 of the code before. None had made a detour.

**Cause.** In all three, a successor's first Emit has `kPlayedLoss` in its number, and its next is a bare RST in answer to the client's ACK. That is how Linux behaves after an abort that the path has lost. `note_end` in `sim/world/backplane.cpp` compares the epoch without taking that bit off, so it never notes the abort. The trace does not show the lost packet's flags, so that it was an abort is inferred.

**Seen again** in a campaign of [kept flights](../../decisions/kept-flights.md#campaigns), as flow 285 of seed 635166, and traced on that day's build. The owner was killed 27 ms after its grant. Its successor sent its release together with one Emit, whose number was the usual one plus `kPlayedLoss`. It then answered each of the client's ten ACKs with a bare RST. The kept flight had no part in that.

**A cure to try.** Take the bit off there.

**Test.** None.
