# Bug 1007: a successor takes back bytes that its predecessor had SACKed (open)

**Found** by a tester (a model), on the programs of 0.5.0.

**Shows** when a relay is killed during an upload over a link that loses 5% of long packets: 25 flows in 20 kills. The successor's ACK stops inside a range that was SACKed before.
Linux does so only when it lacks memory. The client sends the bytes again, so none is lost.

**Cause.** A tap keeps only the start of the client's last run of bytes (`record_client`), and `Inheritance::handle_report` replays only that run.

**Lead.** No fix was tried. The gate's last header has the dead relay's three newest SACK blocks, but `tcp::LastHeaders` drops them.
The successor could start with those in `OutOfOrder`, and with zeros for them in its `Reassembler`, without sending an ACK. It must skip a D-SACK block, and mind that a block may end in a FIN.
That covers up to three gaps. For older blocks the gate would have to keep more than its last header.

**Test.** `relay_test`: `ASuccessorKeepsTheBytesThatTheDeadRelayHadSacked`, expected to fail.
