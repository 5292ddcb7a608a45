# Bug 3300: bytes that a relay has acknowledged can follow a client's own error (open)

**Found by** a developer (a model), by reading, as what [the two rules](../../decisions/final-errors.md) leave.

**How it shows.** A destination has stopped reading, so the relay holds part of a request. Then the client is stopped or killed, or reaches its daily cap. Its program is reset, and the destination gets the request when it reads again.
The same happens at the horizon to a program that has half-closed and waits, if its destination has read nothing, or too little, for those 16 minutes.
It happened once [in a record](../../runs/record-of-060.md) after a relay's kill, when both sides had half-closed. The relay's kernel then delivers the rest. The test does not stage that case.

**Cause.** P2 has the relay deliver every byte that it has acknowledged, and a client that is gone cannot make its program wait. To the relay, a half-close looks like the close of a program that gets no error and wants its upload.

**Not built.** A client that stops could tell the relay which programs it has reset. That would break P2 for them, and does nothing for a kill or an outage.

**Test,** expected to fail: `AbsenceTest.NoByteGoesOutOnceAnAbsentClientMayHaveResetItsProgram`.
