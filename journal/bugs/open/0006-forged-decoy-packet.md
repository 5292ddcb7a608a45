# Bug 6: a forged packet from the decoy's side finds a user (open)

**Found by** reading, in an earlier review ([forged-sources.md](../../decisions/forged-sources.md)).

**How it shows.** A censor that can send with a decoy's address into a tap's decoy port sees its packet arrive on an ordinary flow, and not on a refracted one.

**Cause.** A tap silences whatever bears an owned flow's addresses and fits its numbers.

**Why no fix is possible at a tap.** The censor has seen the handshake, so it can forge a packet that equals, bit for bit, one that the decoy may send next, such as its ACK of the offer. A tap must give both the same verdict.
To pass them breaks P1. To drop them on ordinary flows too breaks P3. Only the carrier's source filter tells them apart, by the port at which they enter its network, and the guide asks for one.
To refuse flows does not help: the two verdicts differ for every flow that is taken over, and a tap cannot test the filter, as it sends nothing from outside the carrier's network.

**Test.** `Path.AForgedSegmentFaresAlikeOnOrdinaryAndOwnedFlows`, expected to fail.
