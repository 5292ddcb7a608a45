# Bug 1700: a closed upload was lost in a relay's cut if its program had read a byte

**Found by** a tester (a model), on the running programs.

**How it showed.** A program wrote 150 KB, read an early answer and closed, in a cut of 10 s. Under 2 KB arrived, 6 of 6.

**Cause.** Any byte that was read counted as the answer to all that had been written.

**Fix.** That of bug 1611. Only the relay's receipt now says that an upload has arrived.

**Test.** `AbandonedUploads.SoDoesOneWhoseProgramReadSomethingBeforeItClosed`.
