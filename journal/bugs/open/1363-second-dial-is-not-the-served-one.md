# Bug 1363: a stream gets the connection that its destination does not serve (partly fixed)

**Found by** a developer (a model), as what the fix of [bug 170](../fixed/0170-pause-dials-twice.md) leaves. It was once listed as K33.

**How it shows.** A relay pauses just after it has dialled, and the client dials through another too. The destination serves only its first connection and leaves its listener open. The program gets the second, and no answer. Plain TCP dials once, so this is worse.

**Cause.** For its first seconds a pause looks like a crash, after which a new stream must work within 2 s.

**Fix.** If the relay has acknowledged the stream, it has dialled. The second dial then waits until the stream is 10 s old, or that relay is known to be gone. A stream that opens after a crash is never acknowledged, and waits for nothing.

**Cost.** One that opened just before a crash waits about 3 s longer, and one in a long pause up to 10 s.

**Left.** A longer pause, and one that falls between the dial and its acknowledgement. There the client has heard just what it would of a relay that died before the dial.

**Tried** for that. The second dial waited until the relay had been silent for 3.3 s. A pause of 2 s then drew none. But a longer pause still would, and every stream that opens at a crash must wait those 3.3 s. It was undone.
To have a relay dial only on a second word from the client would cost every stream a round trip, and the pause could still fall after that.

**Tests.** `SecondDial.NoneIsMadeInAPause*`. `SecondDial.ADestinationThatServesOnlyItsFirstConnectionServesTheProgram` is expected to fail.
