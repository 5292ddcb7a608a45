# Bug 1363: a stream gets the connection that its destination does not serve (open)

**Found by** a developer (a model), as what the fix of [bug 170](bug-170-pause-dials-twice.md) leaves. It was once listed as K33.

**How it shows.** A relay pauses just after it has dialled, and the client dials through another too. The destination serves only its first connection and leaves its listener open. The program gets the second, and no answer. Plain TCP dials once, so this is worse.

**Cause.** For its first seconds a pause looks like a crash, after which a new stream must work within 2 s.

**Tried.** The second dial waited until the relay had been silent for 3.3 s. A pause of 2 s then drew none. But a longer pause still would, and every stream that opens at a crash must wait those 3.3 s. It was undone.
To have a relay dial only on a second word from the client would cost every stream a round trip, and the pause could still fall after that.

**Test.** `SecondDial.ADestinationThatServesOnlyItsFirstConnectionServesTheProgram` is expected to fail.
