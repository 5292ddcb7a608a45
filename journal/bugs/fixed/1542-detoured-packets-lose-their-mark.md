# Bug 1542: the checker convicted the real decoy's packets after a change of route

**Found by** the promise check, in `overlapping` 60417.

**How it showed.** As one `header_break` in 11,239 handoffs. Two packets of the decoy's handshake came in the wrong order, 1.06 ms apart, 0.2 s before the claim.

**Cause.** The checker lets marked frames of a real socket overtake each other by 2 s, and others by 1 ms. This flow's way back had moved after its SYN-ACK.
So another tap sent the decoy's packets to the gate, and they reached the censor without the mark in their link header.
Of 17,087 flows, 51 had no marked frame. The 17 of them that were read each had a change of route within 0.15 s of their SYN.
Whether the decoy's processors or that detour swapped the two is not known.

**Fix.** Until a relay has spoken, a packet that was seen to leave the decoy has its headers judged as the real socket's, with or without the mark.
For `leak` it still needs the mark, since a relay's first bare ACK can equal the silenced decoy's. So the checker still misses a decoy's bare ACK that takes the detour after the handoff.

**Test.** `SwappedPackets.*`.
