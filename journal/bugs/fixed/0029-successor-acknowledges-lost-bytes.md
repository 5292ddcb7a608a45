# Bug 29: a successor acknowledged bytes that were lost before the censor

**Found by** reading, when succession was designed.

**How it showed.** If a client's segment was lost while its relay lay dead, the successor acknowledged past it. No server does that.

**Cause.** Taps reported only the client's highest byte, and the successor took all before it as received.

**Fix.** A tap also reports where the client's last gap ended. If the dead relay had not acknowledged that far, the successor takes only the bytes behind the gap, and its SACK has the client send the rest again.

Stopping the tap's count at a gap would not do: it keeps no list of what came later, and would never catch up. The reply is 8 bytes longer, and either end may be of 0.3.0.
A tap that sees a flow for the first time knows of no gap before that.

**Cost.** Bytes before the gap that did reach the dead relay are sent again, as after a loss beyond the censor.

**Test.** `VoiceTest.ASuccessorAcknowledgesNoByteThatPassedNoTap` and `Path.AReportSaysWhereTheClientsLastUnbrokenBytesBegin`.
