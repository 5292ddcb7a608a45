# Bug 36: some probes draw another reaction (narrowed)

**Found** by a model that read the design.

**Showed** in no run before the test below. The [threat model](../../../docs/design/threat-model.md) lists the gaps: a successor ignores odd records, fragments go unanswered while a tap's daemon is down, the timing of forged TLS 1.2 handshakes was never compared, and decoys may have another kernel.

**Cause.** The relay imitates a finite list of behaviours. A successor has neither the client's keys nor its record boundaries, and only counts bytes.

**Narrowed.** A successor now follows the client's records, from the first segment that starts with a TLS header. It treats one that no client would write as its decoy does.
And a client that has seen filler answers in filler, whose key is in the will. From the first such record on, a successor verifies every bit.
The visit's own sizes would not do as boundaries, since a request that is written before the relay's proof may have another length.
The simulator caught two false alarms of the first version: at the zeros that stand in for lost bytes, and at a repeated end of the handshake.

**What is left, and why.** A record that the client sealed before it saw filler, its first filler record, and every record of a client of 0.5.0, can have a bit flipped unnoticed. Only the flow's key verifies those, and under AES-GCM that key also opens them.
The old proof said that every tap can open a will. Since 0.5.0 only relays can, but the key still cannot go there. All relays share `wills.key`, it lasts for years, and every will crosses the backplane.
One stolen relay and a recording would then open every user's past flows, where the threat model promises that a stolen relay opens no recorded data.
A second tag under a key of its own would need another record format. It would cost each record up to 16 bytes and a second pass, and was not built.

The threat model's other gaps are as they were.

**Test.** `VoiceTest.ASuccessorHangsUpAtAnOverlongRecordAsItsDecoyWould` and `SuccessorsRecords.*`. Of those, `AFlippedBitEndsTheFlowThoughTheClientHasSeenNoFiller` is expected to fail.
