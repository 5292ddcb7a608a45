# Bug 1007: a successor takes back bytes that its predecessor had SACKed

**Found** by a tester (a model), on the programs of 0.5.0.

**Shows** when a relay is killed during an upload over a link that loses 5% of long packets: 25 flows in 20 kills. The successor's ACK stops inside a range that was SACKed before.
Linux does so only when it lacks memory. The client sends the bytes again, so none is lost.

**Cause.** A tap keeps only the start of the client's last run of bytes (`record_client`), and `Inheritance::handle_report` replays only that run.

**Fix.** The gate [notes](1006-successor-forgets-the-back-off.md) five SACK blocks, joins those that touch, and frees those that are acknowledged. When it is full the oldest stay, since its last header has the newest.
A successor starts with all of them as held, with zeros for their bytes, and sends nothing for them. If a tap says that the highest number was a FIN, it counts as one.

**Cost.** For each SACK block in an Emit the gate looks the flow up again. With over eight gaps at once, blocks in the middle may still be forgotten.

**Test.** `relay_test`: `ASuccessorKeepsTheBytesThatTheDeadRelayHadSacked`, `Succession.BytesThatWereSacked*` and `.AFinThatWasSackedIsNoByte`. `tap_test`: `GateHistory.*Blocks*`.
