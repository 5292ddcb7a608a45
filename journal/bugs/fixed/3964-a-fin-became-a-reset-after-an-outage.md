# Bug 3964: after an outage of the uplink, a destination got a reset for a FIN (fixed)

**Found by** the promise check, as one `lost` in `egress` 910033.

**How it showed.** A relay's uplink died for 70 s just as a stream ended. The destination had every byte, and the program had a clean end. After 119 s the destination got a reset, and never the FIN.

**Cause.** A stream is over once the destination has acknowledged its bytes, so the relay closed the socket with its FIN under way. Linux repeats a closed socket's FIN only eight times, the last after about a minute, and then forgets the connection.

**Fix.** Before it closes, the relay sets `TCP_USER_TIMEOUT` to the longest outage, 15 minutes. On loopback, with an outage of 70 s, the destination had a reset after 106 s before, and now has the FIN then.

To hold the stream open until the FIN is acknowledged would have delayed every program's end by a round trip.

**Cost.** One system call for each stream. A closed socket whose destination has gone stays in the kernel for 15 minutes.

A like case came again with this fix: [bug 3969](3969-a-fin-is-still-lost-after-an-outage.md). And it made [bug 5002](5002-an-upload-is-cut-behind-a-shut-window.md), so it was replaced.

**Test.** It only read the option back. `EachOutage.TheLastFinArrivesAndItsProgramDoesNotWaitForThat` now plays the outage.
