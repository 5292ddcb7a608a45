# Bug 1427: a tap's card drops packets that XDP never sees or has passed (open)

**Found by** the promise check, once listed under K20 and K24.

**How it shows.** In seed 335815 an ordinary flow lost a packet, and within 20 ms a handoff left a gap. In seed 814207 an ordinary flow lost a packet with no tap at fault. Both labs' taps counted drops at their cards, at unknown times.

**Likely cause.** No capture was kept. A card's ring overflows when the core that serves it stands still, and then drops packets of any flow. If they are an owner's first bytes, the gate has already taken them for sent, and passes those that follow.

**Relays' packets make it likelier.** Where they share a ring with the link's frames, they fill it, and a shorter stall then loses ordinary frames: 369 of 33,199 in a staged run, and none with a ring each.
A card has a ring for each processor, so the manual asks for separate processors, and an alert says when they are shared. A cell's tap had one ring, and now has one for each core. See [tap-queues.md](../../decisions/tap-queues.md).

**In a collapsed fleet.** [Eighty cells](../../runs/cells-again.md#the-promises) had 20 ordinary flows that missed packets, all while their machines were overloaded. That fits this bug, but so would a loss in the bed's own links. The records are gone.

**Why it is open.** The tap's program does not run for a frame that finds the ring full, and is not told of one that is dropped after its verdict. An owner could wait for its first bytes to be acknowledged, but no decoy does, so that would mark every flow. The gap is the one that the same drop leaves in an ordinary flow. `refract_tap_link_drops_total{reason="card"}` counts the drops.

**Test.** `HandoffPoint.NoGapShowsIfTheGatesCardDropsTheFirstBytes`, expected to fail. No test overflows a real ring.
