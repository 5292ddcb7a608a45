# Bug 80: an untagged connection on a finished flow's ports was reset, or hung

**Found by** two independent testers (models): one that tested the taps and the handoff, and one that tried conditions from other projects' bug reports.

**How it showed.** With `tcp_tw_reuse=1`, an ordinary program got the port of a refracted flow in TIME-WAIT. When its route then moved to a tap that had not seen its SYN, 25 of 25 were reset.
With SYN cookies at the decoy, 1.7% hung with no route change.

**Cause.** A tap told a later connection from the old one by numbers that had moved on with the clock. Out of TIME-WAIT, Linux starts only 65,537 beyond the old connection's FIN, and a cookie may lie anywhere.

**Fix.** The owner knows where the client's FIN lay, and says so in `Release`. Copies of the entry carry it too. A client's number more than 65,535 beyond it is another connection's,
whether it is the sequence number of the client's segment or the acknowledgement in the decoy's. It fits in bytes that were unused, so no message has changed its size.

To store the later connection's numbers from its SYN-ACK would cure only the tap that sees that. To ask for both numbers to fit would need the decoy's last one too, and cookies would still hit it now and then.

**Cost.** A probe that far beyond a closed flow's end is no longer answered by the owner's TIME-WAIT. One with both numbers 4 MiB off never was.

**Test.** `Path.AConnectionThatTakesThePortsFromTimeWaitPassesWhereverItBegan`, `DeadFlow.AWipedTapLearnsWhereTheClientsFinLay` and `DeadFlowTest.EveryReleaseSaysWhereTheClientsFinLay`.
On the real programs 6 of 6 moved connections, and 888 of 888 with cookies, got their page.
