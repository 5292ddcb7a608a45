# Bug 83: the relay's segments were larger than its decoy's

**Found by** two independent testers (models), of the relay's TCP and of conditions from other projects' bug reports.

**How it showed.** Behind an MSS clamp, 76 of 76 refracted flows had segments of 1,448 bytes and every ordinary one 1,388. SYN cookies and a "too big" in the handshake did the same.

**Cause.** The relay read the MSS from the SYNs as they passed the tap. The decoy may hold a smaller one.

**Fix.** The size comes from the decoy's own full segments, which are those without PSH. A handshake with none goes by what that decoy has lately shown for the same offer, in other handshakes or in
silenced answers. The largest of 16 counts, since a censor can make its own flows' segments small. An ICMP error in the handshake, or a segment that is resent shorter, lowers it. The result replaces
the client's MSS in the will, whose format is unchanged.

The three cases then had 0 of 16, 0 of 12 and 0 of 7 such flows.

**Narrowed.** The learner now finds a clamp in the recorded visits, for each family, and the profile keeps it in a note. A shard that has seen no full segment for an offer goes by that.
It takes eight segments without PSH of one size, and none that is longer. A clamp on the recorder's own path that the SYNs do not show would make those first flows too small.

**Still open.** If the clamp is newer than the profile, or was not on the recorder's path, such a shard goes by the SYNs, so its first resumed flows to such a decoy are too large.
Such a flow's handshake is the same with and without a clamp, so nothing in it can tell. One way round that was built and undone, and the others were weighed:

| Way | Why not |
|---|---|
| Ask the gate for the largest full segment that it has seen from that decoy | Built. Any visitor could set that size, which was [bug 312](../fixed/0312-visitor-sets-segment-size.md). |
| Leave the flow plain | A plain flow teaches the shard nothing, so a decoy whose handshake fits in one segment, or a client that always resumes, is refused for good. |
| Follow that plain flow to its answer | The answer may have no full segment either, and every restart of a relay would cost its users a flow for each decoy. |
| Wait for the silenced answer | The same, and our first bytes are due before its copy arrives. |
| The client resumes only where its present tunnel has had a full handshake | The most promising. It changes how often flows are resumed, which the classifier must judge. |

**Cost.** A table of at most 65,536 entries for each shard.

**Test.** `tests/relay/segment_sizes_test.cpp`, whose last test is expected to fail, `HabitsLearner.FindsAClampThatTheSynsDoNotShow`, and `FollowerTest.FindsTheMssInSegmentsThatDoNotEndAWrite` and `TakesATooBigOnlyForBytesInFlight`.
