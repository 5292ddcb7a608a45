# Bug 6222: while taps stall, a rare flow shows an IP ID that no loss explains

**Found by** the developer (a model) who gave the simulator stalls: `refract-sim --faults none --tap-stalls 40 0.3 --runs 20`.

**How it showed.** One refracted flow and one plain flow in those 20 runs. With relays' stalls and a backplane of 8 ms too, it was 7 and 5 flows beside 25,088 handoffs. With no stalls of taps, 60 runs had none.

**Cause.** The judge's. It lets a packet be overtaken by 10 ms, since no link holds one for longer. In both flows a link had reordered a packet, and the tap then stalled between the two. In seed 16 the decoy's own ID 56768 came 40 ms behind 56773, on a plain flow. In seed 10 the relay's 3967 to 3969 reached the gate 2.5 ms behind 3976, and waited out a stall there. A packet that a link has doubled can be split from its twin likewise. A stalled router does the same to any flow.

**Fix.** The judge counts those 10 ms in the time for which the tap ran. With no stall it is as strict as before, and a stall excuses no more than its own length.

**Cost.** None to the product.

**Test.** `ServerViewTest.OnlyATapsStallHoldsAnOvertakenPacketForLong`.
