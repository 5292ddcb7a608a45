# Bug 12: an upload that a crash cut could end with no error

**Found** by the project's promise check. An independent tester (a model) saw 22 more in its record of streams.

**Showed** when the destination had answered and half-closed before it had the whole upload. The program saw a clean end.

**Cause.** The destination's FIN was passed on whatever had become of the upload.

**Fix.** A program that has half-closed gets the FIN only with the relay's receipt, which says that the destination's TCP has every byte. If the relay dies first, it gets a reset.

**What cannot be fixed.** A program that is still sending gets the FIN at once, since it may be waiting for it. Having read that, or having closed, it has no call left in which to
see an error. Plain TCP is the same. For a FIN that waits behind unsent bytes in the program's own kernel, see bug 154.

**Tests.** `StreamEndTest.WhoWaitsForTheEndGetsAnErrorIfTheTunnelIsLostFirst` and `StreamEndTest.WhoHasFinishedSeesTheEndOnlyOnceItsBytesAreDelivered`.
