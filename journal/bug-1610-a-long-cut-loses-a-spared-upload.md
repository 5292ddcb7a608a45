# Bug 1610: a closed program's upload was lost in a relay's long cut

**Found by** a tester (a model) that tried to break the tunnel's fixes.

**How it showed.** 5 of 13, in a cut of 85 s.

**Cause.** Each probe decided anew whether the program had closed. For ten seconds after its kernel forgets the socket, nothing shows that.

**Fix.** A stream that was spared stays so.

**Test.** `AbandonedUploads.AShortOneIsSparedOnceAndForAll`.
