# Bug 1108: a blocked upload hears late that its relay's uplink is dead

**Found by** a developer (a model), as the cost of the fix of [bug 1222](1222-uplink-outage-cuts-a-closed-upload.md).

**How it showed.** The uplink dies during an upload, which has no error a minute later. It waits until the relay's TCP gives up, as in 0.5.0, where that took 16 minutes.

**Cause.** The relay cannot tell a program that waits from one that has written all and gone, whose bytes an error would lose. Loss is the worse fault.

**Fix.** The relay ends only a stream of which it has all. Of any other it says that it is stranded, and the client decides, once. If the program is surely there, it gets its error, and the rest of the upload is withdrawn. Otherwise the stream waits.
In the lab, a blocked, a half-closed and an idle program had their errors after 46 s, and two closed uploads arrived whole.

**Left.** Only `sock_diag` shows a close behind unread bytes. So on Windows, or from another machine, a program that is blocked, or has half-closed with bytes still to go, waits as before. So does one of a 0.5.0 client.
Since the fix of bug 1611 the same programs wait when their relay loses power. Only reading such a program to its end would show whether it has closed, and that would let a blocked one finish and report success.

**Plain TCP** does no better. In the lab a blocked upload whose packets were dropped had no error after 1,000 s.

**Closed as intended,** by [the two rules](../../decisions/final-errors.md). Every program now waits for a dead uplink as long as TCP does.

**Test.** `BlockedUpload.ItFailsOnlyOnceItsSocketHas`.
