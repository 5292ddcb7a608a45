# Bug 335: a successor leaves a gap where the first bytes met a dead link (open)

**Found by** the simulator, once in 3.6 million handoffs: seed 851888000568, flow 141, at b963709.

**How it shows.** The gate's link failed 3 ms before the owner's first bytes, and the owner was killed 40 ms later. When the link was back, the client first heard a successor's acknowledgement 10,966 bytes past the decoy's last byte.

**Cause,** by the trace and by reading. An owner that may have lost its first bytes sends nothing beyond them ([bug 81](bug-081-gate-without-link.md)). A successor begins after the last byte that its gate passed, and does not know that the client has had none.

**Not tried.** A successor could hold back all but the first bytes whenever no tap reports that any were acknowledged.

**Test.** `test_a_successor_leaves_no_gap_where_the_first_bytes_met_a_dead_link`, expected to fail.
