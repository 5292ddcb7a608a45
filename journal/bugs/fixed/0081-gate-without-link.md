# Bug 81: when a gate's link failed, its flows fell silent for good

**Found by** an independent tester (a model) that tested the taps and the handoff.

**How it showed.** A tap's link was cut and its routes moved 0.3 s later. 25 of 25 refracted flows heard nothing for 45 s, and no ordinary one waited.

**Cause.** A flow speaks only through its gate. The gate went on answering pings and taking Emits with its ports down, so the owner kept reassuring the new tap. The lab's `reroute` leaves the old link plugged in, which hid it.

**Fix.** The daemon tells the data path when the client's port has no carrier, and each pong says so. After 2 s the owner treats the gate as one that is cut off (bug 11): it releases a flow whose client tries again,
and resets it through its new tap. The daemon's word lapses after a second, so a daemon that dies cannot leave a gate away. The lab has the faults `unplug` and `plug`, and the promise check a part `links`.
The first fix had the gate refuse every Emit after 1 s. That killed flows whose clients only waited, and so never drew their reset.

That part's first run also had losses of under a second, and two of its 1,452 handoffs had a gap: their first packets had gone into the dead link, and later ones followed when it was back. So a gate with no carrier
grants no first claim, and does not count an owner's first bytes as sent. Bytes that left in the 15 ms before the daemon saw the loss still left a gap: seed 648225 had one in 2,124 handoffs.
The gate cannot mend that, since it may not see the client's acknowledgements, and would wait for ever for bytes that had arrived. The owner does see them. When a pong reports the loss and none of its bytes
has been acknowledged, it plays every packet beyond its first as lost until that has been acknowledged or has left again. That seed then passed, with 1,817 handoffs.

That run also cut the cable before it moved the routes, which cost 21 ordinary flows a packet, all within 0.23 s of the cut. The fault now moves them first, as `wipe` does.

An owner that gives up whenever its packets go unacknowledged would cure 81, 82 and 88 at once, but a censor could then find users by holding back a flow's packets for a few seconds.

**What is left.** Flows stall or end with a reset while ordinary ones go on, as in bug 11: the gate cannot be moved. Nothing sees the carrier while the daemon is away, a loss that falls between two of its looks, or a link that fails beyond the next switch.

**Cost.** None beyond bug 11's.

**Test.** `AbsentGate.*/Unplugged`, `Handed.FirstBytesThatLeftJustBeforeALostLinkWasSeenLeaveNoGap`, `ChangingLink.APongSaysThatTheLinkIsDown*` and `tests/lab/test_changing_network.py`.
