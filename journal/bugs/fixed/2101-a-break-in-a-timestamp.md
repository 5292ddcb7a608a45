# Bug 2101: a first owner's timestamp fitted no socket (fixed)

**Found by** the promise check, as one `header_break` beside 9,476 handoffs in `overlapping` 736402, on a busy machine.

**How it showed.** The checker found `break_in_timestamp` on a segment 28.6 s into an IPv6 flow, 32 s after the last fault. The same bytes came again 27 ms later.

**At first** it was not traced. No tap's capture has a backplane message in the 4 s before, so a stall may have held the packet for longer than the checker's 2 s. But those captures are sparse, and the links reported no frame over 1.05 s late.

`taps` 736403 had three more `header_break` at 58f56b36, on shared cores. The one that was read was also a timestamp, on a first owner's packet.

`absences` 198936 had one beside 1,305 handoffs, on three shared cores. The first owner, which had no scheduled fault, left the client's FIN and its three repeats unanswered for 2.4 s, and the taps were restoring its flows meanwhile.
The break was on the first packet of the burst that followed. So there the relay had stood still for longer than the checker's 2 s. What held it, and whether the packet was stamped before that, is not known.

[Eighty cells](../../runs/cells-again.md#the-promises) had 65 such breaks in 24,934 handoffs, nearly all after a third of the relays had lost power in a collapsed fleet. None was read.

**Cause,** as a tester (a model) traced it. Packets are built ahead, and wait in the `Packer` for their time. After a stall they left with the timestamps that they had been built with.

**Fix.** A shard that finds them over 200 ms overdue moves their timestamps on, and seals them again. To drop them, as the tester proposed, would have skipped their IP IDs.

**Cost.** None without a stall. One that begins inside the call that sends a packet still leaves that packet's timestamp old.

**Test.** `HeldPackets.AreDatedAnewAfterALongStall`.
