# Bug 25: an acknowledgement goes back when a relay wakes

**Found** by the project's own promise check, where it passed under an allowance of 1 flow in 10,000 (`overlapping` 550217 and 550226).

**Showed** as a `header_break` in the first burst after a relay's pause of a second. In both traces the flow is IPv6, its flow label changes inside that burst,
and a full segment comes just behind a later packet.

**Cause.** A relay that wakes plays the whole pause in the decoy's time. Timeouts fire for packets that have not yet left, so the burst holds first tries,
retransmissions and new flow labels together. That much is shown. The rest is inferred from the traces: a receiver holds a full segment back to merge it, and
a packet with another label overtakes it. A real server's label changes only after a silence, so its packets are not swapped in this way.
An earlier guess was that the gate passes Emits that the backplane had reordered.

**Open.** The connection's timers would have to stand still while its packets wait. That changes the core of the TCP, and was not tried. The allowance is gone, so the check now fails on it.

**Test.** `Voice.SendsNoByteTwiceInTheBurstAfterAPause` in `tests/relay/known_bugs_test.cpp`, a strict expected failure. It shows the burst, and not the swap.
