# Bug 167: one far-off ACK drew the decoy's ICMP error on a refracted flow

**Found by** an independent tester (a model) that tried to break the fix for bug 76.

**How it showed.** The decoy has bug 76's firewall, and the censor sends one ACK whose numbers are both far off. The firewall's "prohibited" passed the censor on 28 of 75
refracted flows. 0.3.0 has it too.

**Cause.** A tap forwards such a segment, since it may be of a later connection on the same ports, and counts on silencing the RST that it draws. But it silenced a refusal
only if the quoted numbers were near the flow's.

**Fix.** A refusal says what the decoy's RST would, so it now has the same rule: it is dropped, whatever it quotes, until a new connection has taken the ports. One about a
SYN passes. To withhold the segment instead would stall a later connection whose SYN took another link.

**Cost.** A later connection whose handshake missed this tap loses its "unreachable" errors while the entry lasts; TCP takes those as soft errors. And the probe still
tells flows apart at such a decoy, for a censor that forges packets: an ordinary flow draws the error, and a refracted one now never does, where it did a third of the time. To
close that, a relay would have to learn and play each decoy's firewall.

**Why a tap cannot mend that.** The probe and the later connection's segment are the same packet, and so are the two refusals. A tap must pass both or neither, and to pass them is this bug.

**Nor can a relay, by playing the firewall.** Linux limits its refusals by the client's address, across all flows: of 20 that were drawn at once, on as many ports, it sent 6.
A censor can use those up on unused ports, and then probe the flow. A real firewall is silent then, and a relay, which sees no other flow's packets, would answer. So that was not built.

**Test.** `DecoySide.NoRefusalIsHeardHoweverFarOffTheSegmentsNumbers` and `ALaterConnectionOnTheSamePortsGetsItsRefusals`. `ErrorsAboutWhatWasForwardedOnPurposePass` had a line
that asserted the bug, which is gone. `DecoySide.AFarOffSegmentDrawsTheSameRefusalOnOrdinaryAndOwnedFlows` shows what is left, and is expected to fail.
