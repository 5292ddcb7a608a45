# Bug 83: the relay's segments were larger than its decoy's

**Found by** two independent testers (models), of the relay's TCP and of conditions from other projects' bug reports.

**How it showed.** Behind an MSS clamp, 76 of 76 refracted flows had segments of 1,448 bytes and every ordinary one 1,388. SYN cookies and a "too big" in the handshake did the same.

**Cause.** The relay read the MSS from the SYNs as they passed the tap. The decoy may hold a smaller one.

**Fix.** The size comes from the decoy's own full segments, which are those without PSH. A handshake with none goes by what that decoy has lately shown for the same offer, in other handshakes or in
silenced answers. The largest of 16 counts, since a censor can make its own flows' segments small. An ICMP error in the handshake, or a segment that is resent shorter, lowers it. The result replaces
the client's MSS in the will, whose format is unchanged.

The three cases then had 0 of 16, 0 of 12 and 0 of 7 such flows.

**A shard's first flows.** A shard that had seen no full segment for an offer went by the SYNs, so its first resumed flows were too large. Such a flow's handshake is the same with and without a clamp.
But its gate sees the decoy's ordinary flows too, and the full handshake that the ticket came from. So the gate keeps the largest full segment of each decoy, and tells it with each watch. If that is below the offer,
either there is a clamp or the other clients offered less, as a censor's could. The flow then stays plain, and so shows the gate its own size. If the figure is the same 2 s later, it counts.

These ways had been weighed before:

| Way | Why not |
|---|---|
| Leave the flow plain | A plain flow teaches the shard nothing, so a decoy whose handshake fits in one segment, or a client that always resumes, is refused for good. |
| Follow that plain flow to its answer | The answer may have no full segment either, and every restart of a relay would cost its users a flow for each decoy. |
| Wait for the silenced answer | The same, and our first bytes are due before its copy arrives. |
| The client resumes only where its present tunnel has had a full handshake | It changes how often flows are resumed, which the classifier must judge. |

**Still open.** If neither the shard nor the gate has seen a full segment of that decoy, nothing at the station knows, and the SYNs decide. That takes a tap that has just started empty, or is of 0.3.0, or a decoy with no other visitor there.
A clamp that begins later is missed until the gate's figure has faded.

A successor also forgets a "too big" that came after the handoff, until the router says it again. A will is fixed at the claim, and a gate's entry has no room for the size. The same error already tells the flow, by bug 89.

**Cost.** A table of at most 65,536 entries for each shard. Behind a clamp, a new shard's flows with no full segment stay plain for up to 2 s, once for each decoy and offer.
The simulator's stand-in sockets sent 1,400 bytes under an offer of 1,460, which is a clamp, and 5% of the flows in its short runs then stayed plain. They now fill their offer.

**Test.** `tests/relay/segment_sizes_test.cpp`, whose last test is expected to fail, `Holes.AGateAlsoTellsTheLargestSegment*`, and `FollowerTest.FindsTheMssInSegmentsThatDoNotEndAWrite` and `TakesATooBigOnlyForBytesInFlight`.
