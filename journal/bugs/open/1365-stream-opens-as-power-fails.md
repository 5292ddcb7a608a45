# Bug 1365: a stream failed that opened as a relay lost power (not reproduced)

**Found by** the project's promise check, at seed 947118. It was once listed as K32.

**How it showed.** It opened 0.13 s after the fault had begun, and got an error. Its destination saw no connection, so the judge could not tie it to that relay.

**Tried.** In virtual time, the loss of power was swept from 300 ms before a stream's opening to 900 ms after it. Every stream was confirmed, and only those failed that the dying relay had dialled.
That fits the earlier guess: the relay confirmed the stream, and its last ACK of the handshake was lost with it. A crash may end such a stream. The seed was not run again, and the judge is unchanged.

**Test.** `Client.AStreamThatOpensAsItsRelayLosesPowerFailsOnlyIfThatHadConfirmedIt` passes. There is no expected failure, since no fault is known that could be staged.

## Seen again

`overlapping` 910015 had one such `lost`, and `lasting` 910039 five. Each was confirmed within 0.2 s of the moment at which its user's relay was told to lose power, and got its error with that relay's other streams. So the guess holds.
In the second lab the origin was starved, and noted nameless connections of that relay 1.6 s after the error, where the judge allows 1 s.
