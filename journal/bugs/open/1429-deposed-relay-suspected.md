# Bug 1429: two flows seemed to have a deposed relay's packet (open)

**Found by** the [last promise check of 0.4.0](../../runs/promise-check-of-040.md), seed 335815, once listed as K20.

**How it showed.** Both were taken from a paused relay just as it woke, and then skipped an IP ID. The judge calls any break after such a change `old_epoch`.

**What the record shows.** A deposed relay's packet would have an IP ID that its successor has used too, so the count would repeat or go back. Neither was recorded. A skip means the reverse: the gate recorded a packet that the client never got. The gate records a packet just before the step that admits it, so one that races the claim on another core is skipped. So is one that a card drops ([bug 1427](1427-drops-at-a-taps-card.md)), as some did in that check, or a successor's packet that is lost (bug 21). No capture was kept to tell which.

**Staged.** The simulator halves its way to the shortest pause that costs a relay its flow, to within 10 µs. The woken relay's packets come to the gate, none passes, and no IP ID is skipped. It cannot play two cores at once; `tests/tap/race_test.cpp` does.

**The race is real.** With one thread that admits packets as fast as it can, and another that claims, 27 of 100 claims stopped a packet that had been recorded. Whether those two flows met it is not known.

**No fix** was made, and the judge is unchanged. To record behind the deciding step would let a successor miss a packet that passed, and send other bytes in its place.
A mark for a packet under way, which a claim must wait out, would be exact. It takes a second atomic step for each packet, and the mark that it spares is that of one lost packet.

**Test.** `Staged.ARelayThatWakesAsItIsDeposedLeavesNoMark`. `Race.AGateRecordsNoPacketThatASuccessorsClaimStops` is the expected failure. It needs no luck: the flow's entry is read-only, and the claim runs in the handler of the fault that the packet's first write causes.
