# Bug 1610: a closed program's upload was lost in a relay's long cut

**Found by** a tester (a model) that tried to break the tunnel's fixes.

**How it showed.** 5 of 13, in a cut of 85 s.

**Cause.** Each probe decided anew whether the program had closed. For ten seconds after its kernel forgets the socket, nothing shows that.

**Fix.** At first a stream that was spared stayed so. Since the fix of bug 1611, a program that has finished and cannot be seen counts as closed.

**Test.** `AbandonedUploads.AShortOneIsSparedOnceAndForAll`.
