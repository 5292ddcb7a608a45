# Bug 1100: a relay that had only paused lost its streams

**Found by** a tester (a model), in a record of streams under faults. The fault model had excused it.

**How it showed.** A relay was stopped for 6 s and went on, with all its sockets. Its users' streams were reset all the same, and what it had acknowledged beyond a gap never arrived.

**Cause.** After 3.3 s of a relay's silence, taps let another relay greet its users, and clients take that for proof of a crash. Taps did ask the silent relay's kernel whether the process lived, but only for the first second, and only to time successions.

**Fix.**

- A tap goes on asking, five times a second, and counts the 3.3 s from the kernel's last acceptance. A crash or a loss of power shows as soon as before.
- A relay that is cut off cannot be told from one that has lost power, so its programs still get their resets within 5 s. But if it has acknowledged bytes beyond a gap, the client keeps the tunnel for up to 15 minutes.
  Should the relay return, the destination gets all that the program had written, and then the reset.

**Cost.** A relay that hangs for good keeps its open streams waiting until it is restarted, or for 15 minutes. New streams go elsewhere at once.
After a real crash a client with such a gap starts some 50 more visits, ever more seldom. A destination may get an upload's end minutes after its program was reset.

**What is left.** A relay that is cut off from all taps for over 3 s loses its streams, though no acknowledged byte: [bug 1102](1102-cut-off-relay-loses-its-streams.md). A tap whose daemon starts during the pause is [bug 1103](1103-new-daemon-gives-a-paused-relay-up.md).

**Tests.** `QuietRelay.KeepsItsTunnelsUntil*` and `ClientTest.ARelayThatWasTakenForDead*`.
