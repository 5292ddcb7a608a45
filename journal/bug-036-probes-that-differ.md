# Bug 36: some probes draw another reaction (open)

**Found** by a model that read the design.

**Showed** in no run before the test below. The [threat model](../docs/threat-model.md) lists the gaps: a successor ignores odd records, fragments go unanswered while a tap's daemon is down, the timing of forged TLS 1.2 handshakes was never compared, and decoys may have another kernel.

**Cause.** The relay imitates a finite list of behaviours. A successor has neither the client's keys nor its record boundaries, and only counts bytes.

**Open.** For the successor no fix is possible with these keys. The simplest probe flips one bit of a record, which leaves its header and length as they were, and the decoy answers with an alert.
Only the key that opens the record can tell it from a true one. A successor has nothing but the will, which every tap can open, so a will with that key would give users' data to a stolen tap.
To judge the headers alone, by the visit's boundaries, would pass the test below and stop no censor, so it was not built. A second tag under a key of its own would need another record format.

**Test.** `VoiceTest.ASuccessorHangsUpAtAnOverlongRecordAsItsDecoyWould`, expected to fail. It is the item that one packet shows for sure. The others have no test.
