# Bug 1305: a relay closes at once, where its decoy lingers (open)

**Found** by a tester (a model), on the running programs.

**Shows** when a censor acknowledged Apache's FIN, and held the client's for 70 s. 11 of 12 ordinary flows answered with an ACK, and 7 of 7 refracted ones with a RST.

**Likely cause.** Apache sends its FIN by `shutdown`, and keeps the socket for a while. The voice calls `close`.

**Tried.** After the server's FIN the probe sends single bytes, after silences of 0.3, 3 and 6 s, until one draws a reset. It does so at each timeout, and after a visit's own close. The voice then half-closes for 2, 5 or 30 s.
That finds that Apache reads on for about 2 s after its idle timeout, where a relay reset a late record. So it stays.

**It does not mend the case that was found.** After a visit's close Apache answers the first byte with a reset, though it still takes a FIN at 70 s. So the probe sees no wait there, and 3 of 3 refracted flows still answered with a RST.

**Lead.** That socket may be shut down both ways, and not yet closed. The probe would have to send only a late FIN, and the stack needs that state.

**Cost.** A probe takes one more connection, and up to 19 s longer. Each decoy must be probed again.

**Test.** `HalfClosedFlow.*`. `ClosedFlow.WaitsForTheFinAsLongAsApacheDoesAfterAVisit` is expected to fail. The probe's part was tried on the lab's servers, and has no test.
