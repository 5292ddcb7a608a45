# Bug 36: some probes draw another reaction (open)

**Found** by a model that read the design.

**Showed** in no run before the test below. The [threat model](../docs/threat-model.md) lists the gaps: a successor ignores odd records, fragments go unanswered while a tap's daemon is down, the timing of forged TLS 1.2 handshakes was never compared, and decoys may have another kernel.

**Cause.** The relay imitates a finite list of behaviours. A successor has neither the client's keys nor its record boundaries, and only counts bytes.

**Not fixed,** and no fix was built. A successor could take the boundaries from the visit and judge each header. It could still not tell a forged record of the right length, unless the will held the keys.

**Test.** `VoiceTest.ASuccessorHangsUpAtAnOverlongRecordAsItsDecoyWould`, expected to fail. It is the item that one packet shows for sure. The others have no test.
