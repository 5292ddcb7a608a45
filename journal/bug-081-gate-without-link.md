# Bug 81: when a gate's link failed, its flows fell silent for good

**Found by** an independent tester (a model) that tested the taps and the handoff.

**How it showed.** A tap's link was cut and its routes moved 0.3 s later. 25 of 25 refracted flows heard nothing for 45 s, and no ordinary one waited.

**Cause.** A flow speaks only through its gate. The gate went on answering pings and taking Emits with its ports down, so the owner kept reassuring the new tap. The lab's `reroute` leaves the old link plugged in, which hid it.

**Fix.** When the client's port has had no carrier for 1 s, the daemon tells the data path, which answers each Emit with `Deposed`. The owner then releases the flow as it does for a wiped gate,
and the client's next try draws a RST through its new tap. The daemon's word lapses after a second, so a daemon that dies cannot leave a gate mute. The lab has the faults `unplug` and `plug`, and the promise check a part `links`.

That part's first run also had losses of under a second, and two of its 1,452 handoffs had a gap: their first packets had gone into the dead link, and later ones followed when it was back. So a gate with no carrier
grants no first claim, and does not count an owner's first bytes as sent. Bytes that leave before the daemon has seen the loss, within 15 ms, can still leave a gap, as on any link. The part still has such losses, and convicts a gap: seed 648225 had one in 2,124 handoffs, on a claim that won as the cable was cut.
That run also cut the cable before it moved the routes, which cost 21 ordinary flows a packet, all within 0.23 s of the cut. The fault now moves them first, as `wipe` does.

A bit in the pong would have killed idle flows too, which now outlive a link that comes back. An owner that gives up whenever its packets go unacknowledged would cure 81, 82 and 88 at once,
but a censor could then find users by holding back a flow's packets for a few seconds.

**What is left.** The flows end with a reset while ordinary ones go on, as in bug 11: the gate cannot be moved. Nothing sees the carrier while the daemon is away, or a link that fails beyond the next switch.

**Cost.** A flow that speaks during a loss of carrier of over 1 s dies, even if the link comes back. Its streams go on over other flows.

**Test.** `ChangingLink.AGateWhoseLinkStaysDownDeposesItsOwners`, and `tests/lab/test_changing_network.py`. On the real programs 36 of 36 flows were answered within 2.6 s.
`ChangingLink.FirstBytesThatLeftJustBeforeALostLinkWasSeenLeaveNoGap` is expected to fail.
