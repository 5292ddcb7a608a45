# Bug 295: after a relay's pause a destination waited for over a minute

**Found by** an independent tester (a model) that tested the taps and the handoff.

**How it showed.** A relay was paused for 8 s, and its users were reset. In about one run of five, a quiet stream's destination had its error 66 s after the pause began, and 61 s after its program. The others came at 58 to 59 s.

**Cause,** by reading. A relay waits 58 s from a client's last contact ([bug 213](0213-a-destination-waited-over-a-minute.md)). A record counted from when it had passed the tap, but a TCP acknowledgement from when the tunnel had last filled a record.
If the woken relay filled one before it read an acknowledgement that had waited through the pause, the 58 s began 8 s late.

**Fix.** An acknowledgement also counts from when it passed the tap. It costs nothing.

**Test.** `SessionTest.AnAcknowledgementThatWaitedThroughAPauseCountsFromWhenItPassedTheTap`.
