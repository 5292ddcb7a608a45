# Bug 58: one user's jumbo MSS killed the relay

**Found by** an independent tester (a model) that tested the taps and the relay's TCP.

**How it showed.** With an MSS of 8,961 in both SYNs the relay died of SIGSEGV in five runs of six, with every user's streams. With 1,480 it lived, and the gate dropped every full packet.

**Cause.** The relay took the lesser MSS of the two SYNs with no upper bound. `Packer::datagram` handed out a slot of 3,392 bytes for a packet of any size.

**Fix.** The size is bounded where it enters. A flow takes its MSS from the decoy's own segments (bug 83), and stays plain as `tcp_terms` if its packets could pass 1,500 bytes. A successor
resets a flow whose will has such terms. The packer throws on a message that no datagram holds.

Capping the MSS at 1,460 would have served every such user, but a decoy that really sends jumbo segments would then shrink at the handoff.

An exception now ends only its own flow, tunnel or proxy connection (`completes()` in `wire/invariant.hpp`). It counts as a broken invariant, so tests and fuzzers still stop at one.
A flow whose claim is open is disowned and never released as plain.

The fuzz targets had one MSS and one window scale. They now vary both, and check each packet's size. That found one more flaw at once: an MSS of 65,535 overflowed the IP length.

**Cost.** A user with a jumbo MSS stays plain until the shard has seen a full segment from that decoy.

**Test.** `SegmentSizesTest.AFlowWhosePacketsMayBeTooLongForTheBackplaneStaysPlain`, `VoiceTest.ASuccessorResetsAFlowWhoseWillHasJumboSegments`, `PackerTest.RefusesAMessageThatNoDatagramHolds`,
`tests/relay/failure_test.cpp`, `SessionTest.AnExceptionEndsItsTunnelAndResetsItsStreams`, `ClientTest.AStreamOutlivesAnExceptionInOneOfItsFlows`.
