# Bug 1429: two flows seemed to have a deposed relay's packet (not reproduced)

**Found by** the [last promise check of 0.4.0](promise-check-of-040.md), seed 335815, once listed as K20.

**How it showed.** Both were taken from a paused relay just as it woke, and then skipped an IP ID. The judge calls any break after such a change `old_epoch`.

**What the record shows.** A deposed relay's packet would have an IP ID that its successor has used too, so the count would repeat or go back. Neither was recorded. A skip means the reverse: the gate recorded a packet that the client never got. The gate records a packet just before the step that admits it, so one that races the claim on another core is skipped. So is one that a card drops ([bug 1427](bug-1427-drops-at-a-taps-card.md)), as some did in that check, or a successor's packet that is lost (bug 21). No capture was kept to tell which.

**Staged.** The simulator halves its way to the shortest pause that costs a relay its flow, to within 10 µs. The woken relay's packets come to the gate, none passes, and no IP ID is skipped. It cannot play two cores at once; `tests/tap/race_test.cpp` does.

**No fix** was made, and the judge is unchanged.

**Test.** `Staged.ARelayThatWakesAsItIsDeposedLeavesNoMark`.
