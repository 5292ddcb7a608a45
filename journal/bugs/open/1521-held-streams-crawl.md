# Bug 1521: in `no room`, an accepted stream crawls with no end (open)

**Found by** a tester (a model), and once listed as K37.

**How it shows.** A user whose only decoy takes uploads asks for 300 KB. After ten minutes the stream has neither ended nor failed.

**Cause.** That decoy brings a byte down for over 200 on the wire: 60 KB cost 14 MB in the client's model. After 20 s the client stops buying room, refuses new streams, and keeps the accepted ones.

**Why it stays.** The stream's size is not known when it is confirmed, and by the time it shows, the relay has acknowledged the destination's bytes. Three things can then be done. A reset loses those bytes, which was bug 7.
Buying the room costs over 200 MB for each megabyte. That leaves the wait, which ends as soon as a better decoy works.

**The refusals in the checks of 0.5.0.** Of seed 814207's 2,074, one such user had 2,046. The other two seeds [had such users too](../../decisions/refusals-in-the-checks.md).

**Test.** `ScarceRoom.AStreamThatWasAcceptedIsNotCut` has the expected failure.
