# Bug 25: an acknowledgement goes back when a relay wakes

**Found** by the project's own promise check, where it passed under an allowance of 1 flow in 10,000 (`overlapping` 550217 and 550226).

**Showed** as a `header_break` in the first burst after a relay's pause of a second. In both traces the flow is IPv6, its flow label changes inside that burst,
and a full segment comes just behind a later packet.

**Cause.** A relay that wakes plays the whole pause in the decoy's time. Timeouts fired for packets that had not yet left, so the burst held first tries,
retransmissions and new flow labels together. That much is shown. The rest is inferred from the traces: a receiver holds a full segment back to merge it, and
a packet with another label overtakes it. A real server's labels seldom come so close together.
An earlier guess was that the gate passes Emits that the backplane had reordered.

**Fix.** The sender's timer stands still while a packet is overdue (`Sender::hold_timer`). It does so in whole ticks, so a relay that is under 4 ms late says what it said before.
For that the connection is told the real time before it is given packets that have waited.

That was not all. The simulator still showed new labels in the burst: a client times out during the pause, and Linux draws a label when it gets bytes twice.
Such a packet now leaves 4 ms after a late one with the old label, as if the repeat had been held up for longer.

Two other rules were weighed, and not built. To restart the timer at each late packet never repairs a loss while an upload draws late ACKs, so only the longest lateness counts.
To let the stack's clock jump, as on a frozen machine, fires the timeout before the ACKs that waited are read.

**Cost.** A packet that is really lost just before a pause is sent again later, by as long as the pause at most.

**Test.** `tests/tcp/lateness_test.cpp`, and `Voice.SendsNoByteTwiceInTheBurstAfterAPause`. `test_stalls_move_no_flow` no longer leaves `header_break` out.
